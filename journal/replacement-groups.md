# A failed valley stays in its network

All figures are simulated unless they say otherwise, and each is one run. "Before" is `9dca5f85`. Times count from the power loss.

## Problem

In [three valleys](three-valleys-at-peak.md#the-power-loss), a valley lost its quorums at every level, and 1,240 connected nodes had to renumber. The trace of the second real run shows why they founded 320 networks:

| Time, s | Event | Cause |
|---|---|---|
| 14 to 26 | Nothing | The only working neighbor was across the bridge, and no node of a large network crosses a slow link in a repair. Everyone had a route to that neighbor's network, and so waited to be absorbed by it |
| 26 | 29 groups found a network each | That wait ended for all at once |
| 26 to 42 | They wait in Notify | Each network needs a route on 6,000 nodes, and a wave across both bridges |
| 34 | 289 nodes found a network each | Their wait ended before the first group had switched |
| 52 to 170 | 60 networks remain | Each merge needs another such wave, and the routers' admissions are used up |

The wait was thus for an absorption that a second rule forbade, and the way out had a cost for the whole mesh.

## Options

| Option | Verdict |
|---|---|
| Longer waits | Tried earlier. They only delayed the founders |
| The valley crosses the bridge node by node | Not built. The bridge would end up inside groups of level 1 and 2 |
| The border node founds one network, as it did for a small part | Not built for large parts. It needs a Notify through the mesh, which each mover repeats until one completes, and the valley renumbers twice |
| Every founder asks the lowest working ancestor for a slot | Not built. 29 groups would fill the root, so it needs an election |
| **The border node founds one group for each failed level, and the highest asks the neighbor's group** | Kept: `ReplacementGroups`. The slow link selects the founder, and the ordinary absorption does the rest. One Confirm crosses the bridge |

The link keeps the level that it had at the failure. Otherwise each slow link inside the valley would add a child to the root. The new groups reach only as high as the part's routes do,
so a small cut-off part gets a single level-1 group. That replaced its temporary network, with one timer and one size limit.

The wait for absorption now grows with the number of failed levels, because it has to cross all of them.

## Results

| Power loss in `three-valleys`, peak profile | Networks founded by connected nodes | All in one network, s | Violations |
|---|--:|--:|--:|
| 870 nodes, groups of 16, no flows, seed 1: before; after | 5; 1 | 34; 22 | 0; 0 |
| The same, seed 3 | 5; 1 | 36; 20 | 0; 0 |
| 1,100 nodes, default groups, with flows: exports sent last; this change alone | 37; 1 | 46; 26 | 1; 0 |

The root failed in all three, so another valley founded the one network. In two runs of 1,990 nodes a working group was adjacent over fast links, and the old code founded nothing either.

The absorption advances by one level-1 group in about 1.5 s: 0.5 to 1 s for the grant and the routes, and 0.5 s for Confirm.

## At full size

`three-valleys` with seed 9101 and all its flows. Every link starts up, the 570 routers lose power after 8 s, and return 48 s later. Both runs ended at their limit of wall time.

| | With exports sent last | Also compression on the bridges, and holders that wait for a larger founder |
|---|--:|--:|
| The root fails, s | 19 | About 12, inferred |
| Connected nodes; groups that found a network before the return | 38; 14 | 0; 3 |
| Nodes of 4,439 in the largest network after 42 s | 2,000 | 4,430 |
| Violations before the return | 6 | 8 |
| After the return | Not reached | 282 networks after 13 s, and 58 flows to stable addresses out for over 12 s |

The root lost its quorum in both. Its voters spread over the branches around the centroid, not over its children, so at most two of seven are beyond the bridges. We left that:
with four there, every round would cross a bridge, and a cut would take the root from the largest valley. Our first guess was an election that timed out, but the times did not fit it.

In the first run, the route to the last working network disappeared when the root failed, and all nodes that were waiting for it founded within 0.2 s. A holder now also waits while a higher group has a working child.
In the second, the first new network appeared after 25 s and the absorption took until 38 s. A leftover group founded its own at 37 s, so the wait now restarts with that network. That last change was not measured at full size.

A rehearsal with 6,000 real daemons, on hosts with up to 60% stolen time, had 2 connected founders until 40 s, and then collapsed. The replacement group's Confirm through the root did not complete in 22 s,
and a level-2 group without a coordinator attracted requests for 13 s. At the repair limit, 150 nodes founded networks that never merged. That build also had the regression below.

A second rehearsal, on 40 machines and without compression, had 13 connected founders and 115 violations, 113 of them after the return. **Replacement groups did not cause that gain.** A level-3 group of the valley
kept its quorum and absorbed the rest over fast links, during the longer wait. The replacement at the bridge was again abandoned in Confirm, after 17 s; the root's own count ended only 47 s after the fault.
No replacement group has thus been seen to work on real daemons. After the return, Confirm waves through that level-3 group took 9 to 40 s, and the merges of level-2 blocks waited for them.

The fresh seed 9501, with real daemons at `d11a6ee3`, collapsed. The root failed, and a valley founded the next network after 21 s. One replacement group was abandoned after 34 s in Confirm,
and the other was still in it after 29 s. 347 connected nodes founded networks at the repair limit. **At this load the mechanism does not work,** because no wave through the root completes.
While the old root was failing, each border node also repeated its refused request about five times a second, since `ReplacementGroups` has no backoff of its own.

## Three hubs return on links of 256 kbit/s

1,000 nodes without flows, and a cold start without CPU limits. The hubs return after 45 s, and the run ends 25 s later.

| | `reachable_s` | `settled_s` | Violations |
|---|--:|--:|--:|
| Seed 9721, before | Never; 86 networks at the end | | 2 |
| The same, `d11a6ee3` | 4.4 | 13.1 | 2 |
| Seeds 9721 and 9722, a few commits earlier | 2.8, 2.2 | 5.4, 5.3 | 0, 0 |

The violations are sampled walks 31 to 38 s after the power loss. Nothing here was aimed at this case, and we have not separated the changes; the compression of slow links is the likeliest cause of the gain.
The earlier 8.3 s for seed 9721 came from another build. The scenario with flows, which took 28 s, was not run again.

## A mover enters a group that skipped Confirm

| Option | Verdict |
|---|---|
| Every such group runs Confirm in the background | Not built. A cold start would get one wave through a level-2 group for each planned group |
| Its coordinator runs Confirm at the first request of a routed holder | Not built. A successor would lose the demand, and groups are handed over soon after they fill |
| **The view says that Confirm was skipped, and the mover runs it** | Kept: `AncestorConfirmation`. It costs each such mover a wave through the parent, for 15 s after the group was placed |

**The first version was a regression.** Every mover that ran Confirm also confirmed the ancestors. In the real cold start of 6,000, that included 861 first joins into moving groups and 441 nodes of merging networks.
Their Confirm took 2.3 and 6.7 s instead of 0.3 and 0.6 s, and 174 were abandoned. Those hosts were also slower, and a later control run of `9dca5f85` abandoned 52 moves too,
so only the simulation below shows this change's share. Our earlier runs had missed it, because they all began without CPU limits.

| Cold start of 1,990 nodes with CPU limits, seed 4 | `cold_start_s` |
|---|--:|
| Before | 8.3 |
| Every mover confirms | 10.5 |
| Only movers from the same network, a split or a network of 32 or more, and only groups that they are not in | 8.4 |

A published small network is routed everywhere, and its movers are thus still exposed. Including them would bring the waves back under overload, when every small network is published after 2 s.
The violation that started this, a leaf whose own network never had a route, is not removed either: it had no reachability to lose, but the checker's exemption ends when it switches.

## What stands in the way

| Target | Obstacle |
|---|---|
| No violation in the power loss | A failed root costs 25 s before the absorption begins, and that takes 13 s. Sampled walks to the old locators of the last groups fail after the checker's 30 s. We did not find out why the root's hold ran its full 10 s |
| The same, on overloaded routers | The repair needs one Confirm through the root, which the slowest router of the whole mesh delays. The promised 60 s then make every remaining holder found a network at once. **The next step** is to give those a replacement group below their lowest working ancestor instead |
| The return, and a third of 6,000 with Internet in 5 s | 13 s after the return, 1,060 nodes were outside the main network, and about 40 entered it a second. Blocks of level 2 spent 1 to 3 s in Commit and over 2 s in Announce; on real daemons, up to 40 s in Confirm. With 1,100 nodes `internet_recovery_p99_s` is 4.2. [overflow-groups.md](overflow-groups.md#what-stands-in-the-way) has the chains of small networks |
| A hub with 600 leaves in 3 s; 40 MIPS; 2,000 leaves | Not worked on here. [join-backlog.md](join-backlog.md#third-round) has the measurements |
