# Queueing delay made fast stations look slow in a joint restart

**Found by** the model developer of the [fix for slow stations](slow-station-on-a-fast-segment.md), as a suspicion. It was a regression of that fix, and was never released.

**Symptom.** All 78 daemons on seven segments of 20 Mbit/s restarted together, and routers had no locator for up to 11.4 s. The limit is 12 s. The simulator shows no difference, because it has no CPU time.

**Cause.** The excess delay of three large packets limits a neighbor's inherited capacity. In a joint restart, packets of all sizes wait in queues: the median excess was 10 ms for small and for large ones.
In the traced run, 305 of 924 channels fell to 256 kbit/s for a while. A limited neighbor's next fast train also replaced the segment's result with its lower one.

**Fix.** A large packet counts towards the three only if its excess delay is at least four times that of the small packet before it. The limit of one neighbor no longer changes the segment's result.

The longest outage with real daemons. The builds took turns on a host of 32 cores with a load of 29 to 71:

| Build | Restarts | Median | Range |
|---|--:|--:|--:|
| Without the limit | 6 | 3.4 s | 2.6 to 5.9 s |
| With the limit | 7 | 9.9 s | 5.5 to 11.4 s |
| With this fix | 6 | 5.3 s | 2.9 to 7.9 s |

A station of 300 kbit/s still stays within its 20%: the peak after its join was 17% and 14% in two runs.

**Failed attempt.** Comparing with the latest small packet, however old, lifted the limit of a slow station, because a probe there waits behind a large packet.
A small packet now applies only to the next large one, and not if it directly follows one.

**Cost.** A slow station behind a queue gets its limit later. The wire format is the same.

**Test.** `CapacityEstimatorTest.DelayThatSmallPacketsShareDoesNotLimitTheInheritedCapacity` and `CapacityEstimatorTest.LimitOfOneNeighborDoesNotLowerTheCapacityOfTheSegment`.
