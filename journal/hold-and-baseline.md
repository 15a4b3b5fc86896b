# Holding a split, and deciding it by a baseline

All figures are simulated, with the radio profile. This replaces the designs of [split-repair.md](split-repair.md) and [census.md](census.md).
The last commit that builds detours is "Hold a failed part for 10 s before it renumbers" (06216e3), and the last with the census is
"Remove the building of detours, and eviction" (a414e04).

## Problem

A failed part renumbered after 1.5 s, because its traffic depended on that or on a detour. Four hub reboots of 7 s on NYC Mesh renumbered
248 of 938 nodes. Deciding quickly and exactly which part was the largest took a census with 64 samples, two histories and an evictor.
Once exports carried the traffic, neither speed nor exactness was needed.

## Results

Nodes that renumbered, including those that rebooted. Each column adds one step:

| Fault | Exports | Hold | No detours | Baseline, and all later changes |
|---|--:|--:|--:|--:|
| Four hubs of NYC Mesh are off for 7 s each, seed 1 | 248 | 4 | 4 | 4; also in seeds 2 and 3 |
| One of two hubs with 128 common leaves is off for 7 s | 79 | 79 | 1 | 1 |
| The same for 45 s | 79 | 79 | 95 | 96 |
| A hub of 24 nodes in groups of 4 is killed for 7 s | 6 | 3 | 3 | 7, with other groups |
| The same for good | 23 | 23 | 23 | 23 |

The baseline gains no renumbering by itself. With the removal of the detours, it deletes about 800 lines of the core.

| Other measure | Result |
|---|---|
| A hub with 600 leaves returns after 10, 70 and 400 s: all reachable | 0.20, 0.32 and 0.35 s |
| Renumbering after a lasting split, 300 nodes, 10 splits each | 11.5 to 19 s after a carrier loss, 12.8 to 22.7 s after a silent cut. An isolated node takes about 46 s |
| The larger part renumbered | After 1 of 30 single failures at 300 nodes, and never with a majority. In six churn storms on Freifunk Leipzig, in 94 of 1,530 splits |
| A merge of 240 and 100 nodes whose moving coordinator is killed, `settled_s` | 1.3 and 3.5 s in the two seeds without a split, against 7.5 and 6.6 s. With a split, 1.5 to 17.8 s |

## Decisions

| Question | Options | Choice |
|---|---|---|
| When does the hold reset? | Run on from the first failure; add up the failed time | It adds up. Two short faults 9 s apart then do not renumber, and a flapping link still cannot postpone a repair |
| How long does an isolated node wait? | 40 s from the end of its last adjacency | It broke the 60 s limit: a paused neighbor delayed that end by 16 s. The hold now ends 43 s after the links fell silent |
| How does the coordinator count its part? | The children of a failed group keep reporting upward; a wave | A wave with two counters. A failed child has no coordinator that could report, and a wave needs no state at the members |
| What is the verdict? | A reversible minority flag in the view; closing the group | Closing, which was committed and published already. After a hold, the other parts are leaving anyway |
| What must the part outnumber? | Half the baseline; the missing nodes | The missing ones, which are the baseline minus the nodes that were holders then. Joining nodes count for the part, but hide no loss |
| How is a new identity kept from hiding a split? | The census; flag every identity that attached near a link failure; flag it on request | On request. Flooding every link failure would break the bound on control traffic, so only the members that lost a peer send its time along their anchor route. The flag is the existing cost of a failed part, and needs no field |

We did not log the baseline rule beside the census. The campaign is deterministic, so we ran the rule alone against the unchanged checks.
It passed seeds 1 to 200 and 1,200 fresh seeds on its first run.

`NeighborHistory` stays. A rebooted hub has to rejoin the groups that it connected, and any other node must not: to its neighbors both
look alike, and its disk may be empty. Without that list, either every hub reboot renumbers its leaves, or any restart can hide a split.

## What failed

| Failure | Cause | Change |
|---|---|---|
| In a churn storm on NYC Mesh, 35 waits of over 30 s for a locator, and 7 splits of over 60 s | A large group always had a silent link, so no wave through it completed, and no division either | A wave skips a silent neighbor 1 s after suspecting it |
| Campaign seed 4714: a mover was unreachable for 2.4 s | Our first version skipped any suspect neighbor, but a false suspicion also lasts 1 s | It must still be silent |
| Splits of over 60 s | A repair waited 30 s in the queue of a full group, and then 15 s for Notify | Each step has a deadline that counts from the fault |
| Seeds 61285 and 61411: a leaf renumbered after 63 s | Its hold began anew when it lost its last link, 13 to 15 s after a split of a higher group | The limit counts from the earliest fault at any level, and is 43 s instead of 45 s |
| A group closed three times in 56 s | The coordinator handed over before it had committed the closure | No hand-over until then |
| A baseline of 184 lasted for a minute | Each further loss renewed it | It is at most the reachable plus the recently lost nodes |
| Seed 40788: an old locator stayed for 68 s | The drain waited for the new group, which was in a hold of its own | A failed group counts as routed |
| Seed 9387: a lasting detour | Three daemons restarted together, so no member had seen a link fail | A restart counts as a loss |
| Seed 2926: a group of restarted nodes dissolved without a fault | They had no neighbor for 7.5 s, and then waited 3 s more for a slot that nobody kept | Both waits share one limit |
| Seed 3171: networks without routes | A node that founds one after 27 s in a queue cannot merge it either | It is published at once |
| A merge took 6.6 to 7.5 s after its coordinator was killed | The election waited for the end of an idle adjacency | A majority replaces a suspect coordinator |

## Left open

- A restart still renumbers a group of two, because voters store nothing and one of two is no quorum.
- [repair-deadlines.md](repair-deadlines.md) has later changes: a shorter hold for isolated nodes, and for the join after a reboot.
- A fault that lasts longer than the hold still renumbers, even if it ends a moment later. In `redundant_hub_renumbering.json` one of two hubs is off for 45 s.
  The other is no member of the leaves' group, so they leave it, and their arrival divides the destination.
- A child that is moving counts in two parents, which can inflate a baseline: we saw 65 for 39 nodes. That errs towards renumbering.
