# A former name resolved for 14 s after a renaming

**Found by** a model tester of clients, on real daemons.

**Symptom.** While an unrelated daemon paused, a former name resolved for 14.2 s after the renaming, instead of at most 10 s.

**Cause.** The lookup found the name at its start, and ended at its timeout 4.5 s later. The cache lifetime counted from that end.

**Fix.** The lifetime of a match counts from the start of its lookup. In the finder's case, the name now resolves for 9.6 s.

**Cost.** The result of a slow lookup is cached for as little as 5.5 s.

**Test.** `NamedGroupChain.SlowSearchDoesNotExtendTheLifetimeOfAFormerName` (simulated).
