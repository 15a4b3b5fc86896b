# A new key waited for the write limit

**Found by** the model tester of the operator's tools.

**Symptom.** A clone that had renumbered 16 times showed its new stable address, crashed 10 s later, and started with the former key.

**Cause.** Keys shared the rate limit of restart hints. The first key also waited for the first interface, for up to 30 s.

**Fix.** A key is written before the daemon answers another command. Only a proven clone causes such a write, so the flash needs no limit for it.

**Test.** `StateStore.NewKeyIgnoresTheWriteLimitAndKeepsEachReplacedKey`.
