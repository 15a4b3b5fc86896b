# `watch` waited without limit for a hung daemon

**Found by** the model tester of the operator's tools.

**Symptom.** `ventoctl watch` was still waiting after 15 s.

**Cause.** It had no receive timeout, because events may be hours apart.

**Fix.** The timeout applies until the first record. There always is one, since the daemon replays its recent events.

**Test.** `test_watch_fails_if_the_daemon_does_not_answer`.
