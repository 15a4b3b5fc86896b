# A burst of joiners gets groups of its own

All figures are simulated, with the peak profile's CPUs and sectors and a quarter to a tenth of its flows. Each is one run. "Before" is `29eb2dc`, in the
two runs without an outage with the first of the [changes to voters](voters-of-a-filling-group.md).

## Problem

A third of the mesh gets its power back, and its hubs 7 to 10 s later. Times count from the start of the hubs.

| Before | Entered the main network: p50, p90, p99, s | The hubs alone, p50 | `internet_recovery_p99_s` | Other nodes renumbered |
|---|--:|--:|--:|--:|
| 500 of 1,500, after 40 s without power | 1.7, 3.9, 8.0 | 0.5 | 6.5 | 361 |
| 666 of 2,000, absent from the start | 3.5, 8.1, over 10 | 0.4 | 9.7 | 498 |
| 2,000 of 6,000, absent from the start | 5.5, over 8, over 8 | 0.9 | Not finished | 592 |

The limit is about 2 s: 0.3 s for the start and the handshakes, 0.7 s for the largest hub's leaves, and a second for the sessions at the busiest gateway.

The hubs were in the network after half a second, and the last nodes were the leaves of hubs with 15 to 28 neighbors, too few for a [plan](planned-start.md).
They waited, and did not compute: their group was full. One group divided three times in 7 s. Each division placed a sibling (0.3 s), confirmed it (0.5 to 1.3 s),
moved 35 to 60 nodes and drained them (1 s and more). The third overflowed level 2, whose division moved 21 groups on the hubs that were busy anyway.

## Options

| Option | Verdict |
|---|---|
| A plan for smaller hubs | Not built. Several hubs see the same free slots, and routers join too |
| Serve the joiners from the sibling first, and move half of the holders later | Not built. The later move renumbers routers that had no fault, for a few identities less |
| The returning region founds a network, which merges | Not built. Its 144 hubs start together, and the mesh admits 16 small networks at once |
| A sibling takes children during its Confirm, and each joiner decides when to prefer the prefix | Not built. It closes the gap below, but every test of a complete ancestry would need a third state |
| **The sibling takes only joiners, and the full group sends later ones there too** | Kept: `OverflowGroups` |

## Gains

666 of 2,000 nodes. Each row adds to the previous one.

| Change | Entered, p50, s | `internet_recovery_p99_s` | Other nodes renumbered |
|---|--:|--:|--:|
| Before | 3.5 | 9.7 | 498 |
| Overflow groups, each with Confirm and a radius at every level | 2.9 | Stopped after 4.5 s | 23 until then |
| No radius above level 1; no Confirm for joiners without a route | 2.3 | 3.8 | 64 |

In the second row, one full level-2 group founded ten siblings for 1 to 11 joiners each, and their Confirm waves through the whole mesh took 1.2 to 1.7 s.
The remaining 64 are mostly two divisions that began with the first joiner, before the burst showed.

| With all changes | Result | Target |
|---|--:|--:|
| 2,000 of 6,000: entered, p50 and p90; other nodes renumbered in the first 6 s | 3.1, 5.7 s; 7 | |
| The same: first choice of a gateway, p50, p90 and p99 of the 262 homes that had made one | 0.7, 3.0, 5.2 s | Recovery in 5 s |
| 300 joins at three hubs among 1,000, seeds 41 and 42: p99; loss of the other flows; renumbered | 0.66, 1.14 s; 0; 0, 1 | 2 s; 1% |

The run of 6,000 ended at its limit of wall time, 6 s after the hubs had started, so it has no verdict and no `internet_recovery_p99_s`.

A later run of the same scenario, with the day's other changes, covered 7 s. **It misses the target, and fails.** 200 networks remained. The 259 flows with an outage had a median of 2.0 s, and the slowest 1% had not recovered.
One leaf answered a probe at neither locator: the route to its new group had not reached the prober, and its own network had never had one. We did not trace whether that group was planned or an overflow group.

To repeat it, take `vento-sim generate power-loss --nodes 6000 --seed 1 --load-profile peak --flow-rate-pps 2`. Set `"up": false` for the nodes of its first event, start those with fewer than 12 neighbors
at 0.5 s and the others at 7 s, and keep every tenth flow of the profile, with 0.4 times its `start_s`. Run it with `--unlimited-cold-start`.

## Leaves that reboot together

A model tester found a regression: 600 leaves of 12 running hubs return after 10 s. `reachable_s`, with 10 flows and one run per seed:

| Change; each row adds to the previous one | Seed 77 | Seed 78 |
|---|--:|--:|
| Before | 3.9 | 4.0 |
| The changes above, and those to voters | 8.5 | 10.0 |
| A leaf joins no scope of a full group, and cancels its request there when it gets an offer | 6.7 | 7.6 |
| A group founds overflow groups while it decides on a split | 3.5 | 0.2 |

The leaves asked their hub's group, which the slots of their previous daemons filled, before the hub had a plan. By joining its scope with the request, they stopped counting as waiting, and got no offer.
That group was also counting its holders, and started nothing until the end of its hold.

## Price

An overflow group costs three or four connectivity identities. We tried to delete the rule that a node next to a planned one waits for its offer, since a wrong join no longer costs a
division. Cold starts of 1,000 nodes then had 9 to 18 overflow groups instead of 0 or 1, and 63 to 76 identities instead of 8 to 17. Their stretch was 1.23 to 1.28 instead of 1.20 to 1.25.
The rule stays. The separate path for the joiners of a split repair is gone: they get an overflow group.

`models/burst.pml` checks which joiner may enter a group that has skipped Confirm. A routed node can still select such a group by itself, as it could a planned one.

Above level 1, one joiner from a merge or a split is a burst, so islands that arrive minutes apart each get a level-2 group. `Planner::is_join_burst` should require a second joiner, a live overflow group or a
fast fill for them. That change was written but never built or measured then; it is [in use now](replacement-groups.md).

## What stands in the way

- **Chains of small networks.** The routers that start before their hubs found networks. A hub then joins the largest adjacent one, which merges into the next. Each merge has a Confirm of 1.5 to 2 s
  through a busy level-2 group. The slowest hubs of the 6,000 entered the main network after 4 to 6 s in that way.
- **A filled slow bridge.** In a three-valley mesh of 1,200, all nodes but 62 had joined a network after 3.5 s. The merges of those networks then stood still for 15 s while the traffic to gateways filled the bridge.
- **Links of 256 kbit/s.** See [join-backlog.md](join-backlog.md#third-round).
