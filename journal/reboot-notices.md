# A busy node announces its reboot

## Problem

A replica lists 1,024 correspondents. A node with over 1,500 confirms up to five times less often, so the others could send to its dead locator for 5 min.
After a reboot at the same locator, its replies needed a search each, at 50 a second.

## Options

| Option | Verdict |
|---|---|
| Publish all correspondents | Not built. 180 kB at each of six replicas, a query from the server to each, and the replicas may share its power cut |
| The replicas tell the correspondents | Not built. It saves the server's queries, and keeps the lists |
| A route with the new incarnation (chosen) | One message per link, repeated by the routing protocol, and it reaches a part that connects later. It is only a hint, so it needs no signature |
| That route as the nonce of the correspondents' proofs | Not built. It saves one datagram of two, about 45,000 instructions, but a proof could be replayed while the route lasts |

The node has to know that it was busy, so the state file has the count. It changes at +1/7 and -1/3. A first growth from 256 to 6,000 is 24 changes, which can use up the burst of 16 writes;
the hint is then up to 15 min old. A node that cannot write announces nothing. A full list from a replica could serve as a second trigger.

## Measurements

Simulated: a tree of hubs with 50 leaves each, no loss, flows of 1 packet/s, and a server of 400 MIPS that returns at another hub. One seed per row.
The figure is `stable_restart_recovery_max_s`, which includes up to 1 s until a flow's next packet.

| Version | 1,900 correspondents | 6,000 |
|---|--:|--:|
| Before | 5.4 | Not run |
| A cheaper tag and agreement | 5.3 | |
| The notice | 2.4 | |
| Contacts with a ticket also queue, 8 per poll | 2.8 | |
| 48 per poll | 2.3 | |
| The replicas' lists and the publications wait | 2.3 | 5.2 |
| Table 119 is written afterwards, and a finer stored count | | 3.9; 4.2 |

In the last run, 600 further flows of 20 packets/s gave the distribution: 50% after 1.7 s, 90% after 2.9 s, 99% after 3.2 s. **The target of 3 s is missed.**

Wrong guess: publications seemed to explain 150 million instructions of polls in the first second. Postponing them left 119 million. The rest is probably the verification of the records that the server takes over as a new replica.

## What stands in the way

| Per correspondent | Instructions |
|---|--:|
| Its query: the system call, four hash blocks, the core | 70,000 |
| The answer | 24,000 |
| Its own proof | 43,000 |
| Table 119, later | 50,000 |
| The route, if the server replies (not in these runs) | 90,000 |

The first three take 2.1 s for 6,000, and the socket still dropped 1,777 datagrams in the run of 3.9 s. A server that replies needs 3.4 s by this count, and a lost datagram costs another 1.1 s.
In one run of 300 real daemons on a saturated host, the server logged its notice, and the last of 290 flows of 1 packet/s arrived again after 2.0 s.
