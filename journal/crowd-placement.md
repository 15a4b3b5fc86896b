# Placing a crowd in a nearly full address space

## Problem

With groups of 4, 319 leaves at three hubs of a 1,063-node mesh were settled 23.3 s after the last start in the
simulator, and 56.5 s with real daemons. The record showed about five new groups a second. A full group ran one
division or path at a time. Each new group needed a slot one level up, where a path first moved an existing group
away and waited 0.5 s for its drain. On `rooftops`, the simulation did not finish.

Figures are simulated unless they say otherwise. *Small* is `--nodes 200`. Runs shared a saturated host.

## Changes

| Change | Why | Its effect |
|---|---|---|
| One search for all newcomers, several siblings at once, paths that bypass children, and full levels in the root's view | These replace the planner, and were measured only together | At hubs: 23.3 s to 0.3 and 0.5 s. Small at hubs: 3.7 and 3.4 s to 0.2 and 0.3 s, 57 and 66 renumberings to 9 and 16, and half the packets. Small `rooftops`: cold start from 18.3 and 10.9 s to 4.7 and 4.4 s |
| Orders lead to the destination's coordinator; a release ends the holder's role as outgoing child | A waiting mover repeated its request to the child that had just left. A node that two paths moved out and back was taken for still leaving. Both waited for a reservation to expire | Small `rooftops`, four seeds: 5.5, 6.0, 1.5 and 5.1 s to 1.2, 1.2, 1.5 and 1.0 s |
| The center of the moving half founds the sibling | The coordinator founded it, and a busy coordinator hands nothing over. The first node thus coordinated most groups of a mass start | Cold `rooftops` with groups of 4: most identities on one node from 177 and 77 to at most 17, and the case at 1,000 finishes. With default sizes, 5.8% identities (mean of eight seeds; 8.1% in one run before) |
| A holder whose route has not arrived moves with its branch | The last grants before a division were left behind it | Cold `rooftops`, the same seeds: 5.8% to 1.5% identities, stretch 1.16 to 1.13 |
| A level-1 division waits up to 1 s for those routes | See the last section | Four `rooftops` and four `hubs`: 2.8% to 1.7% identities; cold start 1.6 to 1.8 s |
| A search uses contacts that have no child | A group of leaves, whose hub was only an identity, found no neighbor | It fits the one false refusal in a run of real daemons: 6.2 s, while all other joins took under 2 s. Not measured alone |
| A node is refused only after a second attempt | About 80 nodes of `exhaustion` were refused while divisions were still freeing slots | Not measured alone |
| A group publishes at once that it is full, at every level | Above level 1, searches chased slots that had been taken up to 1 s earlier | `nearly-full-surge`, mean of eight seeds: 1,437 conflicts to 70, and 914 packets per node to 506 |
| A reservation returns the route to the outgoing group | The member that the survey had found could leave that group, and then drops the order | One or two of these eight runs were unsettled after 6 s, in the two that we read because a reserved group never started to move. The slowest now takes 2.7 s |
| A division repeats its orders to groups after 1 s | A group never acted on its order, and the oldest newcomer waited for that slot | `half-full-at-hubs`, the seed that showed it: 5.5 s to 1.3 s |
| Timeouts double while they expire | Behind a link with 3.5 s of queueing, each sibling closed before its first child arrived, for 400 s | That scenario passed with 24 of 24 seeds, the slowest settling in 45 s |
| A newcomer waits at most 3 s for the slot of a departing child | Our own regression: with doubled timeouts, a child that was cut off kept its reservation for 36 s, and a merge of real daemons waited 16 s for it | Not measured alone |

## Bypassing children

A grant makes every node that relays it a member, so a holder can enter a group that it does not touch. A path can
therefore omit any move at the price of identities. That has three uses. An empty new group goes to the free slot
itself instead of displacing a populated one. A path has at most 3 moves, so at most 3 drains delay the newcomer. A path
whose child another path has reserved goes around it. Only the free slot is contended, and a path that has it no longer
aborts on a conflict, so the rule that the younger search yields became unnecessary.

The price is real. Small `rooftops` ends with 158 and 198 identities instead of 115 and 128. At 1,000 it ended with
659 to 1,166 and a stretch of 1.5 to 1.6. With the default sizes a division is always possible, so no path bypasses a child.

A path that loses the last free slot to another path counts as a conflict, also if the winner's grant came up to 1 s
earlier. Reservations now last milliseconds, and without this the four small cases with hubs counted no conflict
although 8 to 16 paths aborted in each.

## What did not help

| Attempt | Result |
|---|---|
| Search the own level first if a sibling would need a path | Twelve small runs: as fast, but more identities in all twelve |
| Refuse a join through a neighbor that is moving away | 1.3% identities against 1.5%, within the spread of the seeds |
| Give nodes migration paths too once their sibling has waited for 2 s | Slowest join of `exhaustion` with 50 ms links, mean of eight: 19 s to 26 s. One run each of `nearly-full-rooftops` with real daemons: 10.4 s to 39 s and 15 violations, on a busier host. Both also had the 3 s wait and undoubled path timeouts |
| Repeat a search only if one of its paths started | 514 packets per node against 506 |
| The shape `leaves`, to see groups move at two levels | Its cold start also takes every slot above level 2, and only level-1 groups moved. `nearly-full-surge` doubles a mesh from 45% to 90% instead |

## Exhaustion

Filling the space completely exposes every lost slot. We replayed the small case with exponentially distributed link
delays of 1 to 50 ms on average.

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| The last join took a lease | A request and its withdrawal reached a node that had left the group. The coordinator granted later, and the holder ignored it | Repeat requests go to the coordinator, and a grant after a withdrawal is released | No node slot was lost in 64 runs |
| 4 to 32 nodes without a locator, in 7 of 16 runs at 50 ms | A group's coordinator changed during Commit, and the slot went to nobody | The old coordinator withdraws the request | 0 of 24 |
| An empty sibling held a level-3 slot for 6 s | All its children had withdrawn | A withdrawal ends the reservation | Not measured alone |
| Real daemons: 7 unanswered probe rounds | All were to new nodes. The four that we traced had joined a moving or dividing group less than 0.3 s earlier, and their first locator was not yet active or not yet routed | A grant from a moving group needs Confirm, a division waits for routes, and no second locator is installed before the first is active | See docs/acceptance.md |
| Real daemons: 5 disconnected groups | While the kernel activated a locator, the log showed the node in its groups neither by address nor by identity | The daemon logs the groups of a pending locator | The same |

## A crowd behind a slow link

In `small-networks-behind-slow-link.json`, 28 lone nodes join groups of 4 across a 256 kbit/s link. Retransmitted appends were
the largest share of the bytes offered to that link. Each row adds to those above, except the last, and has 96 simulated seeds.

| Change | Failed | 16th slowest of the runs that settled, s |
|---|--:|--:|
| None | 2 | 39 |
| Appends back off to 8 s instead of 2 s | 2 | 29 |
| A new sibling waits 9 s instead of 3 s before it withdraws its request | 1 | 27 |
| A node founds no sibling while another has waited for 2 s | 0 | 23 |
| Instead, one sibling per group at a time | 2 | 34 |

The median stays at 10 s and the slowest run takes 89 s, so the congestion is reduced but not gone.

## Open

`nearly-full-rooftops` with real daemons: 10.4 s and 22 s. In the second, the slowest node waited 22 s for its sibling, while dozens of
groups competed for the last level-2 slots across the whole mesh.

Stretch at 6,000 nodes, where there are three levels. Cold `hubs` went from 1.57-1.77 to 1.38-1.59, `dense` has 1.40-1.56
and `rooftops` 1.39. Divisions follow a tree of paths and ignore the other links, and we tried no other partitioning.
