# A node that restarted with all its neighbors hid a split

| | |
|---|---|
| Found by | The simulated campaign, `mixed` seed 5405114 |
| Symptom | 60 s after a split, only a detour connected the parts, and nobody had renumbered |
| Cause | A restarted node enters the groups of its neighbors, and is no detour in those that it was a member of. If no neighbor remembered it, it assumed that for all of them |
| Fix | It then needs evidence: an inherited route inside the group's prefix, which every member that connects two children has, or the group's ID in its restart hint. The hint lists the identities that have lost a neighbor, since their routes may be gone |
| Cost | Up to two more writes of the state file when an identity loses a neighbor, within the write limit. The file format is the same, and older files lack the field |
| Test | `InheritedState.ANodeThatRestartsWithAllItsNeighborsHidesNoSplit` (simulated) |

Uniqueness does not depend on the hint. A wrong one keeps a detour, or renumbers a part that was already unreachable.
We did not store all memberships, because each move would then write the file three times.

## Still open: inherited exports

In `mixed` seed 30108532 the split came first, and the node had installed the exports of the cut-off part. An export and a member's route to a child
look the same in the kernel, so the node took itself for a former member. All traffic is delivered, but the part does not renumber.

We tried to accept only the restart hint as evidence. The detour then ended. But the hint lacks an identity that has lost no neighbor, and in 1 of 30 simulated
joint restarts without any split, a node then renumbered that otherwise keeps its locator. That is worse than a detour. A fix needs a mark on the kernel's exports, or a write of the state file for each membership.

`test_restart_of_a_node_with_exports_hides_no_split` is an expected failure.
