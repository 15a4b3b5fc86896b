# A clean restart at a loaded link renumbered the router

**Found by** a model tester of the core, with real daemons. Version 0.2.0 has it too.

**Symptom.** TCP filled a bridge of 256 kbit/s in both directions, and the daemon at one end restarted without downtime. It founded a network after 3 s and merged back, in 7 of 8 restarts.

**Cause.** The quorum was across the bridge. Behind the queues, the new adjacency took 2.3 to 3.4 s and its routes about 0.7 s more. The reclaim outlasted 3 s only in a group that was known to have a quorum.

**Fix.** For up to 6 s, the reclaim also waits while a next hop of the inherited routes has not returned, or a peer in the node's groups has not sent its routes. None of 16 restarts with real daemons renumbered.

**Still open.** The new daemon changes its routes after 2 s without those of the bridge. In 2 of the 16 restarts, packets looped for up to 0.7 s.
UDP that exceeds the link's rate in both directions makes it drop control packets. A simulated restart then renumbered in 39 of 72 runs, and in 46 before.

A model tester of the restart fixes found two more cases with real daemons:

- The rest of the router's group is across the link, and its fast neighbor is in another group: 7 of 9 restarts renumbered, and none of 6 without load. From the code, `is_reclaim_possible` waits for routes
  only in a membership that has the locator's prefix. There is none before the group's view has crossed the link, so the node orders a join after 3 s.
- The 6 s are too short behind a queue of 1 s with 20 connections each way at 1 Mbit/s: 8 of 9 restarts renumbered, and none of 9 with 4 connections.

**Cost.** If the group has lost its quorum for good and a former next hop stays silent, the node takes another locator up to 3 s later. It keeps the inherited one meanwhile. No wire change.

**Tests.** `Restart.ReclaimWaitsForTheVotersBehindALongRoundTrip`. `test_restart_at_a_loaded_link_keeps_all_locators` is expected to fail with flows that exceed the link's rate.
So is `test_restart_behind_a_long_round_trip_keeps_all_locators` with the neighbor in another group. Both are simulated. No test shows the loop, or the queue of 1 s.
