# The original yielded to a clone that answered late

**Found by** the model tester of the directory.

**Symptom.** Two routers with one key started 0.7 s apart. The later daemon paused for 6 s, and the earlier one replaced its key.

**Cause.** A node compared its uptime at the probe with the other's at the answer, so any delay counted towards the other's age.

**Fix.** A node yields at once only if its uptime at the receipt is the smaller. If the answer lies between its two uptimes, it probes again. Probes that waited
together count once. From the third sample on, the nodes decide in turn by the sample with the shortest round trip. A margin that grows by 1 ms per sample ends a tie.
The older node repeats its hint every second while the clone answers.

**Limit.** Starts that differ by less than the asymmetry of the path have no observable order. One of the nodes keeps the key.

**Failed attempt.** With one probe a second, 13 simulated clones that started together shared the address for over 12 s. The first 12 samples follow each other at once.

**Tests.** `OriginalDoesNotYieldToACloneThatAnswersLate` and the two tests after it in `resolver_test.cpp`.
