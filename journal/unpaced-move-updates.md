# The updates of a move overflowed a slow link

**Found by** a model review of the limits that the manual listed.

**Symptom.** A node with hundreds of correspondents behind one slow link sent 32 records every 5 ms, which filled the queue and dropped user packets.

**Cause.** Datagrams to a locator bypass the link layer's pacing, and had a rate limit only per correspondent.

**Fix.** A window of 16 records is in flight. It grows by one with each acknowledgment that is less than 100 ms late, and otherwise shrinks, down to 4.
The sender needs no knowledge of the link's rate. The old locator is held while records wait for the window.

**Cost.** On a fast path, 1,000 correspondents take about six round trips instead of 160 ms plus one, by calculation.

**Test.** `ResolverTest.UpdatesKeepTheQueueOfASlowLinkShort`.
