# The larger part, or bystanders, renumbered

Simulated acceptance cases and churn storms found these.

| Case | Result |
|---|---|
| A group that has switched to a new parent counts in both until its drain ends, and for a moment as lost in the old one | Fixed: it reports one node to the old parent, and that parent's count omits its members. `LeaseKeeperTest.AGroupThatHasSwitchedCountsOnlyInItsNewParent` and `WavesTest.ACountOmitsTheMembersOfAChildThatHasSwitchedToAnotherParent` show it. A single moving node still counts twice for about 1 s |
| A successor counts again after a repair has moved nodes to other groups, and closes a proved majority | Fixed: see [smaller-part-keeps-prefix.md](smaller-part-keeps-prefix.md) |
| Returned nodes count once for each loss | Fixed: see [returned-nodes-counted-twice.md](returned-nodes-counted-twice.md) |
| The largest part has no majority | Forced. A part of 11 of 24 gets the same messages whether the other 13 are dead, scattered or one part. In the last case it has to move within 60 s |
| The larger part has lost the quorum | Forced. The other part may have it and grant slots, so renewing a lease here could duplicate an address. Any fixed set of voters can be cut off |
| The nodes of a failed group join a full one, whose division moves bystanders | Fixed: they get a sibling for themselves. `test_repair_renumbers_only_the_failed_part` shows it |

In the last case, the sibling is founded at the member through which the nodes enter, and the rest of the failed group joins it there. An earlier attempt, which required
a parent that is at most half full, had no effect, and we did not trace why. Bystanders that renumbered after the power loss of one of two hubs:

| Common leaves, group size | Runs | Before | After |
|---|--:|--:|--:|
| 16, 8 | 40 | 104 | 0 |
| 128, 64 | 10 | 313 | 0 |

The coordinator cannot tell a large part from one node, so a single node may take a slot of the parent, until its group coalesces. A group therefore still divides as usual
if no level can be added and at most a quarter of the parent's slots are free, or if the waiting nodes enter through different members or do not all come from a split. Those divisions make room in a full group, as a merge does.
The test has the nearly full address space as an expected failure. The first version also divided below a nearly full parent in a network that could still grow, where a slot is not scarce.
A sibling for each entry member was not built: the 63 leaves of a failed hub, each with another neighbor, would take 63 slots of the parent.
