# The smaller part of a split kept the prefix

| | |
|---|---|
| Found by | The simulated campaign (`move-timeouts` 5312659, which later changes redrew). An untraced run of real daemons on 8 cores had the same symptom: 592 nodes renumbered and 408 did not |
| Cause | The state of the decision was in one coordinator's memory, so each successor began the hold again. The children report a loss for only 20 s. A decision that pauses or slow counts delayed beyond that found no loss, and the group counted as intact |
| Fix | The slot table has the elapsed hold, which a successor continues. After 3 s of hold, the nodes that the baseline lacks count as lost whatever the children report. The table also has the loss despite which a majority was proved, so that a successor does not count again after the repair has moved nodes away |
| Cost | Two fields in the slot table, which an older coordinator ignores, and one quorum round per second of a hold |
| Tests | `SplitDetectorTest.ASuccessorContinuesTheHold`, `AMinorityClosesAlthoughItsChildrenHaveForgottenTheirLosses`, `ASuccessorKeepsAProvedMajority` |

The fix in [returned-nodes-counted-twice.md](returned-nodes-counted-twice.md) at first let a joiner replace a lost node in the report of an undecided child.
Campaign seed 6032 showed that, and `SplitDetectorTest.JoinersHideNoUndecidedLossFromTheParent` covers it.

## What no count can know

A node that joins behind the cut, less than one report (0.1 to 0.5 s per level) before it, is in no baseline. The part with the quorum sees exactly the same messages
whether or not that join happened. Only a join that waits for a commit at every level would close this gap, and every join would then depend on the root.

Campaign seed 30107919 is such a case: four nodes entered a new group 40 ms before it was cut off. `test_new_nodes_behind_a_split_count_for_their_part` aims a split at the last join, and is an expected failure.
