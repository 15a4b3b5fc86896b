# A restart in a partition resolved a shared name

**Found by** a model's review of the journal, and reproduced in the simulator.

**Symptom.** While one of two routers with one name was cut off, the other crashed or rebooted. The name then resolved to it.

**Cause.** The conflict is only in memory.

**Attempt, undone.** The conflict became part of the restart hint, and only a requested restart of the daemon ended it. The model tester of that fix found
two worse bugs. A state file that was copied while a replacement router ran under the same name brought back a conflict with a discarded key, and on
read-only storage no restart ended one. In both, the only router with the name got `NXDOMAIN` without limit.

**Still open.** A daemon that starts with a stored conflict and cannot reach the other router has the same inputs after a partition, where the name must
stay ambiguous, and after a departure or a restore, where it must resolve. The present answer is the only reachable router with the name.

**Test.** `test_shared_name_stays_ambiguous_after_a_crash_in_a_partition`, an expected failure.
