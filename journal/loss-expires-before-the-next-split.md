# A loss expires before the next split is detected (open)

| | |
|---|---|
| Found by | The simulated campaign, seed 40100317 of `mixed` and `failed-removals` |
| Symptom | A silent cut followed a split by 16 s. A part of 7 nodes kept the prefix, and one of 9 left it |
| Cause | Losses add up for 20 s between their detections, not between the faults. The first loss expired 90 ms before the second was detected. The first count had also missed one node: it was in a failed child of a group that then merged, and a group does not report earlier losses to a new parent |
| Effect | The larger part has no quorum, and renumbers in any case. The smaller one keeps working locators that it should have given up |
| Attempt | We kept each loss for 12 s longer, the detection limit. The test then passed. But the 6 survivors of two carrier losses that were 28 s apart renumbered in 5 of 5 simulated runs, instead of none, although nodes that have been unreachable for over 20 s must not count |
| Obstacle | The coordinator needs the time of each fault. Neither a withdrawn route nor a child's report has it |
| Test | `test_losses_within_20_s_add_up[link_cut]` is an expected failure (simulated) |
