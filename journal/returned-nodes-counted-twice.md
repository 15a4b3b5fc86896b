# A bridge that failed twice renumbered the larger network

| | |
|---|---|
| Found by | The model tester of routing, with real daemons |
| Symptom | A town of 34 and a village of 22 share one bridge. It fails for 16 s, returns for 2 s and fails again. The root logged "has 34 nodes, and 44 of 78 are missing", closed, and the whole town renumbered. Leaves that rebooted repeatedly closed their group in the same way |
| Cause | A lost slot counts for 20 s. The village returned under new slots, so each of its nodes counted once for each loss. The only guard was in the memory of one coordinator that had proved a majority. A new root, a successor, and a loss of under a quarter had none |
| Fix | `SplitDetector` always tracks by how much the reachable and lost nodes exceed the most that were present at the same time. It subtracts that from each baseline and from its report to the parent, and commits the result in the existing `baseline` field |
| Tests | `LargerPart.KeepsItsLocatorsIfABridgeFailsAgainAfterTheSmallerPartHasReturned`, `LargerPart.KeepsItsLocatorsWhileLeavesRebootRepeatedly` (both simulated), `SplitDetectorTest.NodesThatReturnUnderAnotherSlotAndAreLostAgainCountOnce` |

Counts cannot tell a returned node from a new one. A node that joins between two losses therefore replaces a lost one in the second baseline.
Within one hold it still replaces none, so joining nodes cannot turn the smaller part of a split into the larger.

We did not forget a loss at the end of its hold. That would not cover leaves that reboot within the hold, and an isolated node keeps its locator for longer.

Two first versions failed the new tests. One took a returning node, between its grant and its route, for a node that had joined and was lost.
The other took the first poll of a new root, which has no routes yet, for a loss of all its nodes.
