# Sessions whose cost does not grow with the clients

## Problem

With 3,700 real daemons, gateways reached 99% of their CPU when the flows started, and 41 to 91% after the merge. The simulator had no sessions, because their decisions were in `ventod`.
At 400 MIPS, 10% for 6,000 homes is 6,700 instructions per home and second, and one request with its reply costs about 100,000. A home may thus send one message in 20 to 30 s. It sent:

| Cause | Messages per home and second, counted from the code |
|---|--:|
| Renewals of two IP versions | 0.4 |
| A probe whenever a poll saw a packet leave and none return | About 0.5 at 2 packets/s |
| Confirmations, standby probes and the expiry of routes | 0.1 |
| A request to each other gateway for its load | A key agreement each, repeated as a request every 5 min |

## Options

| Question | Options | Choice |
|---|---|---|
| Where the decisions run | Inside `Node`; beside it | Beside it. They need no pass, and the host reads the counters only when a poll is due |
| Fewer renewals | A longer constant; an interval that the gateway states | The second. Up to 250 correspondents nothing changes, so small meshes keep their tested timing |
| The locator in the offer | A longer offer; a field of the route; a route of its own | Its own route. 0.3.0 refuses a longer offer, and would lose the gateway |
| The load | Only in acceptances; also in that route | Also there, when it changes by a quarter. [The earlier choice](gateway-choice.md) made every home contact every gateway |
| The standby's route to a home | Owned by the lease; a directory route that lasts longer | The second, not measured against the first. Nothing confirms a lease's route, so a stale one would take the gateway's own packets to that home |
| Evidence for a failover | An echo of the standby's kernel; one request | One request. By estimate, an echo costs the same CPU 60% as much |
| Waiting packets | A request; an echo | For a busy gateway an echo, which is one more forwarded packet and never queues in the daemon |

## Measurements

A real `ventod` under the lab's limit of 400 MIPS, and one program that plays the homes with the real `Resolver` and `GatewaySelector`. Each home has both IP versions.
They share one locator and one lossless link without delay, and send no user packets or echoes. The host's load was 20 to 95. That program is not in the repository.

| Case | Before | After |
|---|---|---|
| 2,000 active homes, % of the CPU | 21 to 22, at 775 requests/s; one run | Not run |
| 6,000 active homes, % in each 20 s once all have joined | The limit was 4,096 leases | 6.7 to 10.7; 6.2 to 10.0, at 85 to 150 requests/s |
| Resident memory with 6,000 | | 14 MB |
| 2,000 homes lose their gateway: p99 until both sessions are at the standby, s | Not run | 2.6 at first. With repetitions 400 ms apart, and no path MTU for a probe: 1.8, 2.19, 1.8 |

The last row counts from the failure, with packets always waiting. A flow of 2 packets/s sees up to 1 s more, and a lost request adds 0.4 s. So the target of 2 s is at best just met.
It also needs a standby that has been probed, which takes the homes of such a gateway over 3 min after their start. The changes in the first two rows were not measured separately.

## The burst of first contacts

The first version still collapsed in one of two full-size runs with real daemons: six of nine gateways and the largest hub were at 99% for 16 to 24 s.
The simulator never showed it. From the record, one gateway was saturated first and the others followed within 4 s, at 32 million instructions per home. The causes are inferred from the code:

- The first reply from the Internet precedes the home's query, so the gateway searched for each home, through that hub.
- After 0.3 s without an answer, a home asked three more gateways. Each did a key agreement, and became late for its own homes.
- Repeated queries were searches, and the answers that finish a contact waited in the socket behind new agreements.

All three were changed together. In the next two such runs, on a build with other changes too, the busiest daemon was at 21 and 27% before the merge.

## Open

[late-gateways.md](late-gateways.md) continues with the cost of a first contact, the power cut and the remaining targets.

- A hub that is also the gateway of its 600 leaves admits them slowly after its return, since their first contacts compete with their joins.

## Later runs

In a later full-size run, one gateway was nearest to about 1,100 homes and stayed at 99% for 14 s. The others stayed under 92%, and about 450 homes seem to have moved to them.
One real home beside 1,600 emulated ones failed over in 1.3 and 1.4 s, and in 1.6 s with 0.3.0 (one run each). It kept its flows through a restart of that gateway's daemon.

## Real homes with a LAN

`bench/run-gateways`, on a 32-core host at loads of 50 to 100. All homes begin at a gateway of 10 Mbit/s; one of 1,000 Mbit/s starts at 0 s, and fails at the end.

| Homes | At the fast gateway after 60, 70 and 130 s | Had chosen after the failure, p50 | Outage of a flow of 2 packets/s, p99: IPv6; IPv4 |
|--:|---|--:|---|
| 52, two runs | Not kept; 52; 52 at 90 s | 1.3 and 1.4 s | 2.0; 2.5 s |
| 250 | 101, 250, 250 | 1.3 s | Void: the sender fell 17 s behind, because it slept after each packet |
| 250 | 46, 193, 207 | 1.4 s | 2.3; 2.5 s |
| 250, two runs at a load of about 25 | 101, 250, and 249 or 250 at the end | 1.4 s | 2.0; 2.5 s |
| 1,000 | No result | | |

In the second run with 250, 43 homes stayed at the slow gateway, and the logs had 71 further selections about 19.8 s after the failure. Its logs were not kept, and it is not traced. In a later run, two homes
had one such flow each, probably on the port of an earlier, pinned flow, and left the failed gateway after the same 20 s because no packet waited for it. So most of the 43 had probably selected the fast gateway while their new flows took the slow one.
Port reuse cannot explain a constant 43 in both IP versions. Suspect the routes and pins after a voluntary change on a starved host.
Two further runs of 52 homes, confined to one core of a host at a load of 80, did not show it, and the simulator has neither marks nor translations. By the code, only flows that are marked for the former gateway leave
the selector without traffic, and one fault explains that for both IP versions: the recording chains of the state before the change still run beside the new marking chains. No way to that state was found.
The next occurrence needs `nft list ruleset` of such a home.

**The target of 2 s is missed at this packet rate.** The first lost packet leaves up to 0.5 s after the failure, the timeout and its polls take 0.9 to 1.3 s, and the next packet up to 0.5 s. At 20 packets/s, 50 homes had 1.4 and 1.5 s.

**1,000 homes overload one kernel.** Two runs, one on an idle 32-core host, did not get past the start: the load was 460 and 900, and in the second 90% of the CPU was system time. An idle home with a LAN makes about
50 netlink requests and opens 14 sysctl files and one netlink socket each second. A profile of 50 homes shows `proc_sys_compare` and `nf_tables_getobj`, which search among the objects of that name in all namespaces, and closing a netlink socket takes
a global lock. That is the probable cause, and would not affect routers. Next: read the eight traffic counters with one dump, and follow `RTM_NEWNETCONF` instead of reading the forwarding settings twice a second.
