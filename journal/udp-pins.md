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

- A flow that never pauses keeps `ventoctl drain` waiting, as a TCP connection does.
- An IPv6 SYN that is unanswered while a refusal restores the former gateway keeps the wrong slot, so the next change resets that connection. Before, that applied only to a return to slot 0. This is from the code, and has no test.
- After a downgrade, 0.3.0 does not know the IPv4 connections that were opened before it. Its next failover leaves their UDP flows with the old lease until they pause, as one run with real daemons confirmed.
- A release dumps the tracking table before the routes change, and the kernel walks one hash table for all namespaces of a host. With 260 real homes without a LAN on one host, a failover took up to 5.5 and 5.8 s,
  although all had chosen their gateway after 1.2 s. Such homes have no recorded flow and now skip the dump: 1.4 s, in one run on a host with less load. Homes with a LAN still dump, which was not
  measured with many homes or on a router. Releasing after the route change would let new connections go first.
