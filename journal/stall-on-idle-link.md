# A stall of 6.6 s ended an idle adjacency

**Found by** the model tester of links. A pause of 8.5 s ended two to six of a router's six idle adjacencies, although 9.5 s are promised.

**Cause.** The 9.5 s counted from the last acknowledgment, which on an idle link is up to 3.3 s older than the stall.

**Fix.** They count from the first unanswered packet.

**Cost.** A daemon that never resumes loses an idle adjacency after up to 12.8 s instead of 9.5 s. Its kernel forwards meanwhile.

**Test.** `QueueToleranceTest.IdleAdjacencySurvivesTheLongestStallAfterAnEarlierExit`.
