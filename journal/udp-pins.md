# UDP flows stay with a gateway that works

## Problem

Only TCP was pinned. A change to a better gateway, or a drain, gave every call and game another public address, although the old gateway worked.
A pinned UDP flow must not wait for a failed gateway, since it can survive another address and TCP cannot.

## Options

Only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| When flows leave a former gateway | When its probes fail; when nothing returns through it | The second. It needs no message, and covers a dead line. A one-way flow moves, as before |
| Where a connection's gateway is recorded | In the prerouting and output chains; in a translation chain | The second. The kernel passes it only first packets, so a home without a former gateway has two chains fewer on each packet's path |
| How an IPv4 connection is recognized | By three bits of its mark; by its lease | The lease. It needs no rule that clears a bit after the handshake, and no copy of the connection mark can disturb it |
| How its entries are removed | By mark; by status (Linux 5.15); from a dump | A dump, filtered by the lease. An older kernel would ignore the status, and remove established connections |
| What ends a UDP translation | Masquerading, with both leases on the tunnel and a next hop for each; the daemon | The daemon. The edge firewall finds a translation to a lease that ended while none ran |

## Results

With real daemons, four flows keep their address through a drain and a restart of the home, and move after a failure of the former gateway's line or tunnel.
Three known effects on IPv4 went with the mark bits: failed connections and a failover of 12 s beside a rule that restores marks, and an ignored `ip rule`.

A review by another model found that the IPv6 flow which starts a session, such as a VPN after a boot, was not pinned: its first packet follows the hop-by-hop route. It is now recorded too.

## Open

- An IPv6 SYN that is unanswered while a refusal restores the former gateway keeps the wrong slot, so the next change resets that connection. Before, that applied only to a return to slot 0. This is from the code, and has no test.
- After a downgrade, 0.3.0 does not know the IPv4 connections that were opened before it. Its next failover leaves their UDP flows with the old lease until they pause, as one run with real daemons confirmed.
- The end of a lease still dumps the table, 50 s after a failover.

## A release without a dump

A release dumped the tracking table once for each IP version. The kernel walks all 262,144 buckets of the test host under a mutex that all namespaces share: 16 ms for each dump, by `strace`.
A router's table is smaller, but the daemon reads and removes every idle flow too. Real homes with a LAN on one host, and the time until a flow of 20 packets/s has a reply through the next gateway; one run each:

| Homes | Release | IPv6: p50, p99 in s | IPv4 | The homes had chosen, p99 |
|--:|---|--:|--:|--:|
| 4 | Dumps after the route change | 1.39, 1.41 | 1.44, 1.46 | 1.36 |
| 50 | The same, two runs | 2.27, 2.74; 2.17, 2.79 | 2.65, 2.95; 2.75, 2.95 | 1.38; 1.35 |
| 50 | No dump (chosen) | 1.31, 1.38 | 1.36, 1.47 | 1.35 |

A rule now gives a released IPv6 flow the present slot. An IPv4 flow needs a new translation, so a rule lists the flows that still send through the former gateway, and the daemon removes those entries by their tuple.
**The price** is the packet that lists the flow, and up to 0.2 s: at 2 packets/s, IPv4 flows of 55 homes resumed 0.5 s after the IPv6 ones. An IPv6 flow that is idle for as long as the former gateway is kept retains that slot,
and moves at the next voluntary change instead of staying.

| Rejected by reasoning | Why |
|---|---|
| The dump in a thread | The flows still wait for the mutex, and the daemon has one thread |
| Listing the flows before the change | A set update for every packet of every home |
| A tracking zone for each slot | Other firewalls and inbound flows would have to agree on the zone |

## Tracking zones

The query by tuple finds only entries of the default zone, so the flows of a home whose firewall uses another stayed for 50 s. Recording the zone in the set would need `CONFIG_NF_CONNTRACK_ZONES` on every home.
A newly listed flow without an entry now causes one dump of the lease's entries instead, which other homes never pay for.

## Flows from before an upgrade

Flows that began under 0.3.0 move at the first voluntary change: 3 of 4 homes in one real upgrade. By the code, their IPv6 entries have no slot, and their IPv4 entries are masqueraded, which the kernel ends with the tunnel's address.
Postponing the change would only postpone that for a VPN. It was not fixed, and is in the changelog.

## A drain with a flow that never pauses

A VPN kept `ventoctl drain` waiting for good. Ignoring UDP in the count would call the unplugging safe during a call that began a minute earlier. A home therefore releases its flows when the former gateway has reported
a drain for 5 min. With real daemons, two flows of 10 packets/s moved after 300.2 and 300.4 s without a lost packet, and the command returned after 322 s (one run).
