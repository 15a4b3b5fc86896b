# A restart in a partition resolved a shared name

**Found by** a model's review of the journal, and reproduced in the simulator.

**Symptom.** While one of two routers with one name was cut off, the other crashed or rebooted. The name then resolved to it.

**Cause.** The conflict was only in memory.

**Fix.** It is part of the restart hint, whose unknown fields earlier versions skip, so the state file keeps format 1.

A requested restart of the daemon still ends the conflict. That is the documented way to release the name of a router that has left for good, and the
daemon has the same inputs in both cases: it cannot tell a partition from a departure.

**Cost.** A write of the state file when the name or its conflict changes, and at a stop during a conflict. A reboot does not release a name.

**Test.** `NamedChain.OnlyARequestedRestartEndsAConflictWithACutOffRouter` (simulated).
