# A clean restart renumbers a router that is alone in its network (open)

**Found by** a model tester of the core fixes, with real daemons.

**Symptom.** The address space was full, so a router [stayed in its own network](dead-slots-delay-merge.md). After a clean restart of 1 s it had another locator, and its stable address was out for 4.7 to 5.4 s,
in 6 of 6 runs. With a free slot, none of 3 restarts renumbered. Version 0.2.0 had no locator 12 s after such a restart.

**Cause.** `GroupSet::select_deputy` accepts only a neighbor of the same network, so the slot table ends with the daemon. The new daemon cannot reclaim its slot, and founds a network after the join timeout.

**Attempt.** None. A deputy in another network could keep the table.

**Test.** `test_restart_of_the_sixth_node_keeps_its_locator` (simulated) passes with six slots, and is expected to fail with five.
