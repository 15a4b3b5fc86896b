# A healed split renumbered the larger part

| | |
|---|---|
| Found by | A model tester of the core, with real daemons. Release 0.2.0 does not have it |
| Symptom | The only bridge between 7 and 6 nodes of one group fails for 16 s. When it returned, the coordinator logged "7 of 14 are missing". It closed the connected group 9 s later, and all 13 nodes renumbered |
| Cause | A node that has a grant but no route yet counts as lost beside any other loss, because a split may have come between the two. That included nodes whose grants came *after* the loss. Each returning node was therefore a further loss for a moment, and began a hold whose baseline had it twice. A parent got the same count in its report |
| Fix | Such a node belongs only to a loss that follows its grant. If the group had already proved a majority, it replaces a node of the earlier loss, as it would with a route |
| Cost | None measured. No message changes |
| Tests | `LargerPart.KeepsItsLocatorsIfTheSmallerPartReturnsWhileItCountsAsLost` (simulated; 4 of its 12 seeds failed), `SplitDetectorTest.NodesThatAreGrantedASlotAfterALossAreNoFurtherLoss` and `NodesThatAreLostAgainBeforeTheirRoutesArriveCountOnce`. `NodesThatAreGrantedASlotBeforeALossArePartOfIt` keeps the original rule |
