# Two late links confirm the failure of a hub

**Problem.** A hub's power loss usually splits groups, and only exports lead around it. Those waited for a suspicion, whose floor is 250 ms ([false-suspicion.md](false-suspicion.md)).
BIRD with BFD took half as long.

A second early hint about one node now makes each of its late links suspect. Each router still believes only its own probes, and their echo requests exclude a stalled daemon.

| **Simulated**, 100 nodes, 100 flows, three hubs, seeds 8111 to 8116 | Typical outage of each run, s | Undelivered packets |
|---|---|--:|
| `29eb2dc` | 0.31, 0.34, 0.32, 0.09, 0.08, 0.31 | 1,615 |
| With [the probe budget](probe-budget.md) | 0.34, 0.36, 0.11, 0.09, 0.08, 0.30 | 1,909 |
| A second hint removes the floor | 0.16, 0.31, 0.10, 0.09, 0.08, 0.27 | 1,498 |
| A router's own hint counts too, and a late link needs no further probes | 0.10, 0.11, 0.09, 0.10, 0.08, 0.12 | 742 |

The first version missed the routers whose own hint was the second, and one late neighbor delays all exports of its part.
The worst outages of those runs fell from 0.47, 1.21, 0.40, 0.30, 0.08 and 0.54 s to 0.20, 0.91, 0.34, 0.20, 0.08 and 0.24 s. A change that shortened that tail [was reverted](silent-default-hop.md).

## Cost

| **Simulated**, 200 nodes, three seeds: a third of the links stall for | Suspicions without; with | Route changes without; with | Undelivered |
|---|---|---|--:|
| 0.1 s | 0; 39 | 14,175; 14,995 | 0 |
| 0.2 s | 0; 45 | 18,124; 17,218 | 0 |
| 0.5 s | 243; 259 | 25,426; 26,947 | 0 |

Hints about three unrelated links still postpone suspicions, which limits a wide stall. But a single router whose whole kernel or radio stops for about 60 ms can now export the groups that it connects.
The silence then counts as a round trip, so that does not repeat for 15 s or more.

## Real daemons

**They do not confirm the gain yet.** Three alternating runs of 50 daemons in a dense mesh shared a host with a load of 75 to 150.

| Typical / worst outage, s | Seed 911 | 912 | 913 |
|---|---|---|---|
| `29eb2dc` | 0.07 / 0.09 | 0.12 / 0.30 | 0.26 / 0.39 |
| With both changes | 0.27 / 0.27 | 0.15 / 0.30 | 0.23 / 0.43 |
| BIRD with BFD | 1.14 / 1.60 | 1.29 / 3.83 | 0.14 / 1.88 |

BIRD's figures show that the host dominates. The scenario was also a poor choice: in the simulator, both versions take 0.04 to 0.08 s there, because a dense mesh needs no exports.

## What stands in the way of 70 ms

A link is late after about 45 ms, the second hint arrives 10 to 25 ms later, and the exports and their permits then need 20 to 60 ms more. The outage of a flow also includes its packet spacing.
A detour without the round trip for its permit was not built.
