# A name conflicted with its router's former key

**Found by** the model tester of request histories.

**Symptom.** A router rebooted within a second, without its state file. Its name then gave `NXDOMAIN` until the next restart.

**Cause.** The route to the former incarnation outlived it by some seconds, so a replica listed both records. A conflict never expires.

**Fix.** A stored record is no evidence of a conflict. A lookup that finds owners who do not know of each other searches again, and the replicas then list
only owners that answer. A router's search for its own name does the same.

**Cost.** One more search for the first lookup of a shared name, with up to three requests in each group that has the name.

**Test.** `NamedRing.NameDoesNotConflictWithTheFormerKeyOfItsRouter` (simulated).
