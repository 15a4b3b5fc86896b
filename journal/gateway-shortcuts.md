# Routes to each gateway and back

Figures are **simulated**, or from a static model on a simulated hierarchy. Stretch is that of airtime.

## Problem

In real merges of 3,700 daemons, the traffic of one gateway's 500 to 600 homes crossed links of 3 to 5 Mbit/s that the hierarchy had selected, and their queues overflowed
([peak-merge-repeat.md](peak-merge-repeat.md)). A packet enters each group at its nearest member and stays inside it, whatever that costs.

I expected the stretch of 2.6 to 2.9 that was measured before the costs followed the rate. With those costs and the planned start it was already 1.13 at 6,000 nodes.
The mean hides the harm, which is many homes on one slow link. In a mesh of 900 peak nodes it was 1.72.

## Options for the return

6,000 nodes with random rates, 15 gateways and 146 level-1 groups. Each row is by itself. The cheapest path by Vento's cost has 1.037.

| Routes | Stretch from the nearest gateway | Between pairs | Entries per node |
|---|--:|--:|---|
| The hierarchy | 1.135 | 1.127 | 0 |
| To each home, along its path | 1.037 | 1.126 | 5.6, at most 1,840. From the first deviation on: 0.8, at most 354 |
| To each level-1 group, along the paths to the nearest gateway | 1.041 | 1.130 | 0.5, at most 54 |
| To each level-1 group, everywhere | 1.045 | 1.035 | 146 at each router |
| To each level-1 group, passed to every next hop of a gateway | 1.045 | 1.113 | 8.4 |
| The same, but only along the members' own paths to the gateways | 1.045 | 1.101 | 2.2 |
| **The same, and a working route to that group stays** | 1.045 | 1.097 | under 2.2 |

- Homes choose gateways by load as much as by distance, so the routes to the nearest one would not do. The chosen ones serve every gateway, with 1.05, and know nothing of sessions.
- A route per home needs a permit on each hop, and all of them again in each failover.
- I built the fifth and sixth rows first. They raised the stretch of pairs at 1,900 nodes from 1.115 to 1.202 and 1.130, and by 0.04 to 0.07 in seven meshes of 900,
  since a shortcut leads to some member and the route that it replaced to the nearest.
- Routes to the level-1 groups of sibling level-2 groups are the fourth row. Pairs are within their targets without them, and each link failure would flood 146 paths instead of 9. Not built.

## Other decisions

| Question | Choice | Reason |
|---|---|---|
| A table of its own for shortcuts | No, they share the permits | Packets could never return to the hierarchy, which is simple. But a dead or stalled user would then pin a broken route for 30 s |
| The way out | The route of the gateway's announcement | It is flooded already, so only the permits are new |
| Routers with 0.3.0 | One that is no leaf suspends all shortcuts | It forwards by the hierarchy without a permit, back into a shortcut that is being withdrawn |
| A move | The shortcut follows the preferred prefix at once | The old one is gone a drain before its slot is free. No timer was needed |

## Result

Cold starts with one gateway per 400 nodes, one run each. Cells are the gateways' stretch; that of pairs. The targets are 1.1; 1.4 with random rates, and 1.05; 1.15 with a fast backbone.
The last column has the other changes of this release. Among them is a limit of 150 Mbit/s on measured rates, as in `ventod`, which raises the stretch: NYC had 1.01 without it.

| Mesh | Before | Shortcuts alone | Shortly before `01890952` |
|---|---|---|---|
| 6,000 nodes, random rates; seed 1, and 2 in the last column | 1.126; 1.122 | 1.009; 1.092 | 1.030; 1.122 |
| 6,000 nodes, fast backbone; the same seeds | 1.075; 1.059 | 1.010; 1.048 | 1.016; 1.067 |
| NYC, random rates | 1.043; 1.013 | | 1.044; 1.026 |
| NYC, fast backbone | 1.017; 1.004 | | 1.020; 1.019 |
| Leipzig, random rates | 1.249; 1.125 | | **1.199**; 1.110 |
| Leipzig, fast backbone | 1.043; 1.059 | | 1.049; 1.069 |
| Aachen, random rates | 1.139; 1.084 | | **1.140**; 1.117 |
| guifi.net, random rates; the last at `2a31ac69` | 1.179; 1.073 | | 1.025; 1.062 |
| guifi.net, fast backbone | 1.007; 1.095 | | not run |
| 1,900 nodes that join one by one, random rates | 1.587; 1.465 | | **1.284**; **1.491** |

At 6,000 nodes, the kernel routes rose from a mean of 4.0 to between 5.1 and 5.8, and the most from 503 to 556. The control packets of a cold start and its first 20 s rose by 10 to 11%.

Peak merges of 1,200 and 700 nodes, the same four scenarios. None lost a packet.

| | Before | Shortcuts |
|---|---|---|
| `main_reachable_s` | 0.20, 0.22, 0.28, 0.20 | 0.21, 0.23, 0.29, 0.21 |
| `main_settled_s` | 1.06, 1.14, 0.98, 1.11 | 1.21, 1.07, 0.97, 1.07 |
| Bridge, kB | 37, 47, 36, 38 | 43, 40, 36, 39 |
| Busiest CPU, % | 19, 24, 19, 19 | 18, 21, 19, 19 |
| Gateways' stretch | 1.13, 1.11, 1.05, 1.12 | 1.05, 1.04, 1.04, 1.10 |

Failover was measured only with the sixth option, on 900 peak nodes. Four series of link faults lost 39, 2, 34 and 46 packets before, and 41, 2, 35 and 45 after.
Three series of hub reboots lost 24, 89 and 72 before, and **32, 112 and 79** after. The chosen option has no shortcuts to groups in such a mesh of two levels.

## Drained links: built, not kept

A link with a high `interface-cost` keeps the traffic of a group that has no bypass inside it. Shortcuts take the packets to gateways off it, but not the others.
I gave routes over a configured cost of 16,384 or more a flag that counts like a suspicion in `PrefixOwnership`, `is_last_resort` and the admission of exports, in about 15 lines. The parts then export their children for good.

In eight rings of 24 nodes, the pairs that crossed the link fell from between 38 and 138 to none. The first figures are with a cost of 128, and one ring had none before.
But a part that owns no prefix is taken for a fault elsewhere: it backdates the hold of a real split, hides members from the directory, and is polled in every pass. With an eighth of the
interfaces drained, 2 of 120 campaign seeds kept a redundant identity, and three of the rings started in 5 to 6 s instead of 1.2 s. I did not run either without the flag at that cost.
The next attempt needs an exporter state that is separate from the loss of the quorum.

## Open

**A mesh that has grown misses both targets.** I chose among the options on planned starts, whose groups follow fast links, and measured growth last. Its stretch varies much: another timing of
the same scenario had 2.08 instead of 1.59 before the shortcuts. The static model on that hierarchy, in which the way out falls from 2.46 to 1.02:

| Return routes | From the nearest gateway | Between pairs | Entries per node |
|---|--:|--:|---|
| The hierarchy | 1.75 | 1.57 | 0 |
| The chosen ones | 1.55 | 1.52 | |
| They also replace a route if they are a tenth cheaper | 1.39 | 1.50 | |
| To each level-1 group, everywhere | 1.35 | 1.45 | 43 at each router |
| To each home, from the first deviation on | 1.02 | 1.50 | 1.4, at most 330 |

So routes to groups cannot reach 1.1 there, since the slow links are inside the level-1 groups. That takes routes to single homes, or groups that re-form along fast links. Only the latter would help pairs enough.

- Ageing was not run.
- The Freifunk graphs have multicast loss, which raises a cost and which the stretch ignores. That may be all of their remainder; it is not measured by itself.
