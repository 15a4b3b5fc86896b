# A restart in a partition resolved a shared name

**Found by** a model's review of the journal, and reproduced in the simulator.

**Symptom.** While one of two routers with one name was cut off, the other crashed or rebooted. The name then resolved to it.

**Cause.** The conflict is only in memory.

**Attempt, undone.** The conflict became part of the restart hint, and only a requested restart of the daemon ended it. The model tester of that fix found
two worse bugs. A state file that was copied while a replacement router ran under the same name brought back a conflict with a discarded key, and on
read-only storage no restart ended one. In both, the only router with the name got `NXDOMAIN` without limit.

**Fix.** A route in table 127 stores the other router and a hash of the name. On SIGTERM a daemon changes it to `prohibit`, which makes the next one end the conflict, as documented
for a router that has left for good. A reboot leaves no route, and the file `name-conflict` then applies. That is ignored if its directory is not writable,
or if its inode changed at another time than the one in its text, as in a copy.

**Cost.** A reboot no longer ends a conflict; a restart of the daemon does. Each new conflict is one write, at most four in a row and then one in 15 min.
A file that a late mount hides at the start is not read.

**Tests.** `test_shared_name_stays_ambiguous_after_a_crash_in_a_partition`, `test_conflict_does_not_follow_a_crashed_daemon_to_another_name`,
`test_shared_name_stays_ambiguous_after_a_reboot_in_a_partition`, `test_backup_of_the_state_directory_restores_no_conflict`, `test_read_only_storage_restores_no_conflict`.

**Follow-up.** The model tester of this fix found that the route was not restored after a flush. The daemon checks it each second while there is a conflict
(`test_stored_conflict_is_restored_after_a_flush`). That check first dumped all tables, which took 4% of a core beside 60,000 routes and failed
`test_gateway_does_not_poll_a_large_routing_table`; it dumps only its own.
