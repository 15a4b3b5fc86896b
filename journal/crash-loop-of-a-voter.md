# A crash loop of one voter renumbered its group

**Found by** a model tester of the core, once in 24 crash loops on real daemons.

**Symptom.** A cut vertex crashed 8 times in 7 s, and all 7 routers renumbered.

**Cause.** Traced in the simulator. The committee of three takes in the restarted daemon before the dead incarnation leaves, and a committee of four with one dead voter tolerates no further failure.
Two rules prolonged that state. The dead voter stayed while any invitation was open. And while it was still selected, for up to 1 s, a healthy voter was removed in its place.
The next crash then left no majority. We did not check whether the hold time of voter routes kept those invitations open, and 48 more loops on real daemons did not repeat the failure.

**Fix.** In a committee of even size, an unreachable voter leaves first and waits for no learner. Such a committee tolerates no more failures than the next smaller one.

| Simulated runs of 32 crashes that renumber | Before | After |
|---|--:|--:|
| Single links | 4 of 1,500 | 0 of 1,500 |
| Two parallel links at the crashing node | 5 of 400 | 4 of 2,400 |

**Still open.** In the one remaining run that we traced, the new voter crashed during the round that added it. Removing the lost voter before the addition should close that window.
We have not tried it: it reorders every replacement, and leaves a committee of two for as long as the learner lags.

**Test.** `VoterRemovalTest`. `tests/mesh/test_crash_loop.py` has the open case as an expected failure.
