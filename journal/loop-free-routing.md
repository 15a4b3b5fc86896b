# Loop-free routing at any delay

All figures are **simulated** unless they say otherwise. "0.3.0" is that protocol with the exact loop search.

## Problem

Routes avoided loops by queries, export drains, usage reports and timeouts, each for one case. A longer delay of control packets defeated them; see
[loops-of-stalled-links.md](loops-of-stalled-links.md). The checker walked to one locator of a changed prefix, and now walks to all. It then counted
596 to 2,165 loops in 45 s on 200 nodes with stalls of 4 s, 71 to 193 in four hub reboots, and up to 4 in six link faults. We did not rank their causes again, because the chosen rules do not depend on them.

## Options

| Option | Assessment |
|---|---|
| Acknowledged advertisements (DUAL), with a fence against a silent neighbor | Only reasoned, not built. A node that takes a longer path waits for every neighbor that *may* forward to it. For a silent one it has to wait, which prolongs a real failure, or drop its packets, which makes a stall lose packets. It needs a rule for each of moves, default hops and exports, and firewall rules in the kernel |
| A probe along the new path before each change | Only reasoned. It needs no ranks, but a change of a short prefix floods the whole group |
| **Permits with ranks that only fall** | Chosen. The node asks *downstream* for a lower rank instead of upstream for a higher one. A silent user is just a constraint. The layer works on prefixes beneath the selection, so it has no case for moves or exports |

Ranks that can always fall at the origin replace Babel's sequence numbers, and so allow several origins.

## Each step

Merges of 200 + 100 nodes on radio links, mean of 6 seeds. A difference of 0.1 s in the cold start or 0.03 s in `settled_s` is noise.

| Build | `reachable_s` | `settled_s` | Cold start, s | Packets per node |
|---|--:|--:|--:|--:|
| 0.3.0 | 0.132 | 0.57 | 1.68 | 559 |
| Requests only | 0.200 | 0.62 | 2.29 | 581 |
| The same, but waves do not wait for permits (not kept: a mover could be unreachable) | 0.195 | 0.58 | 1.76 | 588 |
| The same, but nothing is batched (not kept) | 0.202 | 0.60 | 1.99 | 756 |
| Offers with each new route | 0.159 | 0.59 | 2.10 | 596 |
| Offers in the first message; a wave waits only for older routes without a permit | 0.150 | 0.59 | 1.92 | 593 |
| Without permits by estimated rank before a node has its own | 0.146 | 0.58 | 1.91 | 597 |

I expected moves to need those estimated ranks. They gained nothing, and were deleted.

Carrier losses on 100 `rooftops` nodes, 8 faults in each of 6 seeds. Each row adds to the previous.

| Build | Undelivered packets | Loops | Packets per node |
|---|--:|--:|--:|
| 0.3.0 | 152 | 1,182 | 2,636 |
| Permits beside the old rules | 250 | 0 | 2,713 |
| Requests with a bound are not batched | 203 | 0 | 2,839 |
| A lower request need not wait for the previous answer | 200 | 0 | 2,846 |
| No query before a switch | 150 | 0 | 2,458 |
| Answers use a smaller rank step than offers | 127 | 0 | 2,455 |
| No drains, usage reports, settled routes or contradicted paths | 129 | 0 | 2,315 |
| No route holds either (not kept) | 129 | 0 | 2,773 |

The smaller step gains most on a young mesh, since later changes replace the offered ranks. Asking for a rank below the previous one in every switch lost 268 packets.

## Result

The last column also has the other changes of this release, above all adjacencies that last 9.5 s. Cells list three seeds.

| Case | 0.3.0 | With permits |
|---|---|---|
| 200 nodes, stalls of 4 s: longest loop, s | 0.77, 2.58, 2.90 | 0, 0, 0 |
| Undelivered packets; violations | 63, 79, 55; 17, 51, 34 | 0, 3, 0; 2, 4, 4 |
| 100 nodes, stalls of 0.6 s: longest loop, s | 0.01, 0.26, 0.15 | 0, 0, 0 |
| Undelivered packets; violations | 0, 21, 4; 0, 2, 3 | 0, 0, 0; 1, 0, 2 |
| 300 nodes, hubs lose power for 6 s: loops; longest, ms | 71, 116, 193; 22, 14, 21 | 5, 9, 6; 4, 7, 7 |
| Undelivered packets; longest outage, s | 171, 293, 782; 0.41, 0.47, 0.43 | 162, 448, 658; **0.63, 0.67, 0.68** |
| 100 nodes, all links 256 kbit/s: cold start, s | 21, 25, 24 | **25, 34, 36** |
| Packets per node; kB on the busiest link | 963, 1,396, 1,321; 233, 305, 282 | **1,250, 1,835, 1,679; 248, 358, 370** |

Permits alone, with the old failure detection, took one run with stalls of 4 s from 284 undelivered packets and 2,165 loops to 12 and none.
Thirty real daemons with two silent cuts had no loop; with half of them on 0.3.0, one of 4 ms. Both are single runs on a saturated host.

With all changes of links, hubs, moves and lookups, none of 1,560 fresh campaign seeds from 71000001 failed, and 77 were inconclusive: 1,200 `mixed`, 60 `radio`, and 100 of each other
kind without CPU limits. 0.3.0 fails about 3 in 8,000, so this sample shows only that failures have not become frequent.

## What went wrong on the way

| Symptom | Cause | Rule since |
|---|---|---|
| A loop after an adjacency returned | The user renewed only the permit that it wanted, not the one that it used | It renews both |
| Loops of seconds after a restart | The kernel has only the aggregate, so the new daemon moved a user's packets with the enclosing route | A renewal creates the exact route, and counts as a rank |
| Two nodes forwarded to each other without permits | Both became leaves together, and each took the other for its hub | After a second neighbor, only the higher incarnation is exempt |
| Packets dropped that 0.3.0 delivered | Selected routes may form a cycle that every *assigned* address leaves by a longer prefix | A node with longer routes drops the rest, and answers |
| That rule lost packets in restarts | A slow next hop looked like a cycle | A working route yields only to its own next hop |
| A new coordinator dropped its children for a round trip | Its `unreachable` route needs no permit, and theirs do | It waits for them |
| A slot's next holder was hidden | The old host routes were still draining | Its waves wait for them, and for the replacement of a stale route |
| The same over lossy links | The permit took 1.5 s, the wave waited 1 s, and the previous holder left the group meanwhile | Both wait up to 4 s for an outdated route. After that, a wave still succeeds |
| A mover that was paused for 5 s switched before its prefix was routed | The members' results had stopped waiting after 1 s | Confirm waits for the mover's own prefix. A longer wait for every route would delay unrelated moves |
| The table took a fifth of a cold start | Every message evaluated every entry | Only changed prefixes are evaluated |

## Open

See [withdrawn-routes.md](withdrawn-routes.md), which also has the later figures.
