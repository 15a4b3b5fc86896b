# A flapping bridge renumbered the larger part

| | |
|---|---|
| Found by | A lead of a model tester of the core, followed in the simulator. Release 0.2.0 renumbers the larger part too |
| Symptom | The only link between 8 and 4 nodes of one group is down for 4 s of every 6 s. The coordinator logged "8 of 16 are missing" and closed the group |
| Cause | The smaller part had just renumbered when the link returned, and merged back while it still drained its old locators. Each node then had two slots with routes, and counted twice. That also raised the most nodes ever present, which limits a baseline |
| Fix | A holder counts only under its newest slot that has counts, both as reachable and as lost. Its lost slot stays uncounted if it then leaves the group |
| Second trigger | A model tester of the first fix, with real daemons: a bridge between 25 and 20 nodes failed twice, and the return divided the group. The former slots counted again when the nodes left for the sibling, and the new parent logged "39 of 64 are missing" |
| Cost | Each poll of a coordinator compares the holders of all pairs of its slots. No message changes |
| Tests | `SplitDetectorTest.AHolderWithTwoSlotsCountsOnce`, `AHolderThatReturnsAndMovesAwayIsNotLostAgain`; simulated: `test_flapping_link_does_not_renumber_the_larger_part`, `test_returned_nodes_that_divide_their_group_count_once` |

A node that reboots has another holder ID, and one that returns into another child has a slot in another table. A successor of the coordinator knows only the slots that exist.
[The limit on baselines](returned-nodes-counted-twice.md) remains the only guard for those.

## Open: a return into a sibling

A model tester of the second fix failed a bridge between 8 and 4 nodes three times in 35 s, with real daemons and groups of 16. Two sets of former slots had filled the group,
so the second return went straight into a new sibling, and superseded no slot. The new root logged "8 of 16 are missing" and closed. The cause is inferred from the log: a new root takes
its reachable and lost nodes for the most that were ever present. Release 0.2.0 renumbers at the second outage already. No further fix was tried.
`test_third_outage_of_a_bridge_keeps_the_larger_network` (simulated) is expected to fail.
