# A running router was taken for a previous daemon

**Found by** the model tester of the core fixes. The fix in [restart-loops.md](restart-loops.md) caused it.

**Symptom.** After the end of a tunnel had moved from one router to another, the latter discarded every route through the former, for good.

**Cause.** A neighbor remembers the last daemon on each link, and reported it as the new end's predecessor. Paths through a predecessor were discarded without a time limit.

**Fix.** Only a restarting daemon uses the report, and only for its first 5 s. It keeps those paths, and selects among them afterwards. A neighbor forgets the predecessor after 4 s.

**Test.** `PreviousDaemon.PathsThroughItAreIgnoredOnlyShortlyAfterAStart`.
