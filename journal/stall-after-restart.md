# An earlier restart disabled a neighbor's stall tolerance

**Found by** the model tester of links. A neighbor that had restarted 25 s earlier lost its adjacency 1.1 s into a pause, if the router also had a busy, lossy link.

**Cause.** The daemon remembered an exit by link-local address, which survives a restart, until no neighbor at all had missed a probe for 2 s.

**Fix.** The exit belongs to the adjacency, and ends with its next acknowledgment.

**Test.** `test_restarted_neighbor_keeps_its_adjacency_in_a_later_stall`.
