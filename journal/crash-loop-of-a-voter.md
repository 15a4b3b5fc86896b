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

**Second fix.** In the one remaining run that we traced, the new voter crashed during the round that added it. An unreachable voter now leaves in the round before that addition.
It still waits until its successor has caught up, so a committee of two lasts for one round, and needs only the voters that the committee of three needed.
Of 2,400 simulated crash loops with random downtimes, none renumbered, instead of 12.
Of 2,000 simulated double restarts of an inner node among 4 to 24 nodes, 1 renumbered other nodes, instead of 4. [quick-hub-reboot.md](quick-hub-reboot.md) has a case that remains.

**Cost.** The new voter counts one round later.

**Test.** `VoterRemovalTest` and `tests/mesh/test_crash_loop.py`.
