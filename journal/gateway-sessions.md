# Sessions with a default gateway, and IPv4

## Problem

Homes had no IPv4. The default route led to whichever gateway was nearest, and with masquerading every change reset every connection.

## Options

| Question | Options | Choice |
|---|---|---|
| How a client learns gateways | The origin of the default route; one route per gateway; 32 shared destinations per IP version | The first gives no alternative until routing has converged, and the second grows with the mesh. With the third, a collision only costs the speed of one failover |
| Where session messages go | To locators, in the directory's datagrams; between stable addresses | The second tests the path of the user's packets, so a filtered tunnel never replaces a working hop-by-hop route. It costs a port |
| Failure detection | Constant probes; routing; probes while packets leave and none return | The third, from nftables counters. Constant probes at five a second would be ten times the idle budget, and routing notices nothing behind an uplink |
| Lease address | Requested by the client; a hash of its ID; a keyed hash | With the first two, a client can choose the address of a resolver behind a carrier's NAT, and take the gateway's queries |
| Translation at the home | Source NAT to the lease; an address on the tunnel, and masquerading | The second. The kernel then drops the connections of a former lease, so a long UDP flow recovers after a failover |
| IPv4 forwarding | For the host; per interface | Per interface, with a rule that an uplink forwards only replies |

## What failed

- A route's discovered path MTU does not apply to forwarded IPv4, so datagrams of 1,260 bytes vanished on a link of 1,280 without an
  error. The routes now carry the MTU, and every session message refreshes it.
- The counters appeared up to 0.2 s after the default route, and a client whose only packet left in between got no session.
- Repairing the leased address at once made `ip address flush` give up after ten rounds. The repair waits 0.1 s.

## Measurements

Real daemons in a chain of six without delay, a LAN host that tries a TCP connection every 50 ms, and a host load of 45 to 60 on 32
cores. The time is until both IP versions have completed one. Some runs had downloads in progress.

| Fault of the nearest gateway | Runs | Seconds |
|---|--:|--:|
| Power loss | 18 | 1.1-1.4 |
| Uplink loses carrier | 12 | 0.1-0.2 |
| Upstream stops answering | 63 | 1.3-1.7 in 61; 7.1 and 7.6 in two |

The two slow runs overlapped in time and left no logs. A pause of the host would explain both. So would one lost probe after the
withdrawal, which was then repeated only after 5 s; it is now repeated at once.

At a host load of 90, three of 30 further power losses took 1.9 to 2.2 s. The timeout then depended on one round trip, usually the
first, which includes a lookup and can include the installation of a firewall table. That is the likely cause, and a unit test shows the
effect. The lower of two samples now counts.

In one of 90 runs after that, the refusal came on time and the other gateway took 1.1 s to answer, for 2.6 s in all. Its first answer needs
a directory lookup, and failed lookups would also explain the two runs of 7 s. A client with traffic now keeps that locator known.
All 96 further runs, at a load of 35 to 60, took at most 1.8 s.

An idle home router sends about 58 B/s on its link to the gateway, against 33 without a session. It takes 0.2% of a core instead of
0.03%, because it reads the counters five times a second. The link of a gateway carries that difference once for each home.

## Outages of the path

New connections must work 2 s after a gateway fails, so a path outage of just over 1 s also changed the gateway, and reset every connection.

| Option | Result |
|---|---|
| A longer timeout | Misses the 2 s |
| Return to the gateway when it answers again | Packets that take the other one meanwhile make the server reset their connection |
| Keep every connection on its gateway | A call, a VPN or a `ping` would stay with a dead gateway for the whole timeout |
| Keep only TCP connections, by a connection mark | Chosen. They cannot survive a new address anyway |

Two versions failed the test with real daemons. The first marked replies too, which routed them back into the tunnel. In the second, a download
through the former gateway counted as an answer of the present one, whose failure then went unnoticed.

## Idle sessions

An idle session cost a renewal every 40 s, and the directory's confirmations of both locators, which the renewals kept alive. Their only use was to notice a
move or restart of the gateway. Its announcement now has an epoch that changes with both, so the client can stay silent.

Bytes per second towards a gateway with two idle homes, in 70 s windows after their last packets. One run each, with real daemons. A link without sessions had 41 to 46.

| Window | Before | After |
|---|--:|--:|
| 70-140 s | 187 | 63 |
| 140-210 s | 83 | 48 |
| 210-280 s | 76 | 48 |

After 420 idle seconds the gateway had no correspondent left. The first datagram of each IP version was answered, from one home at once, and from the other after a merge had renumbered the gateway.
