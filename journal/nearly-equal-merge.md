# The larger network renumbered in a nearly equal merge

| | |
|---|---|
| Found by | The model tester of addressing, with real daemons |
| Symptom | A network grew from 32 to 34 nodes, and met one of 33 after 15 s. All 34 renumbered |
| Cause | A merge ranks the networks by the node counts in their roots' views. A view was published only for a change of over a sixteenth, or with the next renewal |
| Fix | A root publishes every change of its count, after the usual 1 s. Other groups keep the threshold, because no decision needs their exact counts |
| Cost | One view crosses the network after each join or loss, at most once per second |
| Tests | `LargerPart.KeepsItsLocatorsInAMergeWithANetworkThatIsOneNodeSmaller` (simulated), `ViewPublisher.PublishesASmallChangeOfTheNodeCountOnlyInARoot` |

A count still takes 1 s, plus up to 0.5 s for each level, to reach the border. A node that joins within that time of a merge is not in it.
