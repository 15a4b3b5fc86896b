# A renaming was lost in a restart or link failure

**Found by** the model testers of the directory and of request histories.

**Symptom.** For up to 30 minutes the old name resolved and the new one did not.

**Cause.** The record was sent once. A replica asks for a record that it lacks, but not for one that it believes to be current.

**Fix.** A record with a sequence above 1 is sent at once, and repeated until the replica acknowledges it. Route changes cannot postpone it, as they could without limit.
A replica stops trusting a record as soon as its owner is absent or another member is the replica, because the changes of that time go elsewhere.
First records stay unacknowledged, so a cold start sends no more than before.

**Cost.** One new message type, which 0.2.0 skips. A replica of 0.2.0 acknowledges nothing, and gets a changed record every 4 s for 30 minutes.

**Test.** `NamedChain.RenamingSurvivesTheRestartOfEachRelay` (simulated).
