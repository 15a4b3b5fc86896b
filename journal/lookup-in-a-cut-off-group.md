# A first lookup failed for a node in a cut-off group

| | |
|---|---|
| Found by | The simulated campaign, `mixed` seed 50203775 |
| Symptom | A root of level 2 was split, and exports kept the target's locator reachable. A sender in another part found no record of its stable address for 12 s, until the repair |
| Cause | Repeated searches reached the exporter of the target's level 1 group. It answered only if it was the owner or a replica, and passed nothing on |
| Fix | The search has the new field `is_for_exporter`. Its receiver also asks one replica in its own level 1 group, which passes the search to no exporter |
| Cost | One more message inside a level 1 group for each search that reaches an exporter. Version 0.2.0 skips the field |
| Tests | `NetworkSearchTest.ExporterPassesASearchOnToAReplicaInItsGroupOnce`, and the replay in `test_replay_breaks_no_promise`. Both fail without the fix |

Searches still use only the exports of the global scope, and the exporter of a higher group asks only its own level 1 group.

**Open:** a lookup has three attempts that reach exporters, and every lookup takes the same three. A model tester of this fix cut off 14 level 1 groups
among 126 real daemons. In 3 of 5 runs, first packets to up to 4 of their 42 stable addresses were lost, while their locators worked. With 6 groups, none was.
No fix was tried: asking every exporter would multiply the searches during a split. No test shows it, because the simulator's flows resolve their targets at time 0.
