# A flapping bridge renumbered the larger part

| | |
|---|---|
| Found by | A lead of a model tester of the core, followed in the simulator. Release 0.2.0 renumbers the larger part too |
| Symptom | The only link between 8 and 4 nodes of one group is down for 4 s of every 6 s. The coordinator logged "8 of 16 are missing" and closed the group |
| Cause | The smaller part had just renumbered when the link returned, and merged back while it still drained its old locators. Each node then had two slots with routes, and counted twice. That also raised the most nodes ever present, which limits a baseline |
| Fix | A holder counts only under its newest slot that has counts, both as reachable and as lost |
| Cost | Each poll of a coordinator compares the holders of all pairs of its slots. No message changes |
| Tests | `SplitDetectorTest.AHolderWithTwoSlotsCountsOnce`, `test_flapping_link_does_not_renumber_the_larger_part` (simulated) |

A node that reboots has another holder ID, and one that returns into another child has a slot in another table.
[The limit on baselines](returned-nodes-counted-twice.md) remains the only guard for those.
