# The smallest part keeps the prefix after two cuts

**Open.** Found by a model tester of the core's fixes, with real daemons. Release 0.2.0 has it too.

Three stars X, Y and Z of 9, 7 and 6 nodes form a chain. X and Y are one level 1 group. X-Y loses its carrier, and Y-Z does 5 s later.
Z keeps the network's prefix, while X and Y renumber. No address is duplicated.

## Cause

After the first cut the child of X and Y has failed, so all its 16 nodes count as lost. The wave still reaches Y, and proves a majority of 13.
The second cut does not raise the number of lost nodes, and only that starts another count.

## Failed attempt

A majority that needs the nodes of a failed child was made provisional, and counted again at the end of the hold. That repaired this case (simulated),
and changed little in 179 splits by single failures of 100 nodes: the larger part renumbered in 47 instead of 48.

It broke five unit tests of the present rules, so we did not keep it. A second count misses the nodes that the repair has already moved to other groups, and
then closes the larger part. The undecided group also starts no division for the nodes that the repair brings in.
A count when the failed child's route ends has the same problem, because a successor does not know when the hold began.

## Test

`test_smallest_part_renumbers_after_two_cuts[5]` is expected to fail.
