# The larger part, or bystanders, renumbered

Simulated acceptance cases and churn storms found these.

| Case | Result |
|---|---|
| A group that has switched to a new parent counts in both until its drain ends, and for a moment as lost in the old one | Fixed: it reports one node to the old parent, and that parent's count omits its members. `LeaseKeeperTest.AGroupThatHasSwitchedCountsOnlyInItsNewParent` and `WavesTest.ACountOmitsTheMembersOfAChildThatHasSwitchedToAnotherParent` show it. A single moving node still counts twice for about 1 s |
| A successor counts again after a repair has moved nodes to other groups, and closes a proved majority | Fixed: see [smaller-part-keeps-prefix.md](smaller-part-keeps-prefix.md) |
| Returned nodes count once for each loss | Fixed: see [returned-nodes-counted-twice.md](returned-nodes-counted-twice.md) |
| The largest part has no majority | Forced. A part of 11 of 24 gets the same messages whether the other 13 are dead, scattered or one part. In the last case it has to move within 60 s |
| The larger part has lost the quorum | Forced. The other part may have it and grant slots, so renewing a lease here could duplicate an address. Any fixed set of voters can be cut off |
| The nodes of a failed group join a full one, whose division moves bystanders | Not forced, and open: `test_repair_renumbers_only_the_failed_part` |

For the last case we tried a sibling for the joining nodes alone, if they all come from a failed group and the parent is at most half full.
With two hubs and 128 common leaves, three seeds renumbered 96, 129 and 128 nodes, against 96, 128 and 127, with more divisions. We did not trace why, and removed it.
The nodes arrive one at a time over 2 s, so the coordinator cannot tell a large part from one node, which must not get a slot of the parent for itself.
