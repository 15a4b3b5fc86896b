# A slow station on a fast segment got the rate of its fast neighbors

**Found by** a model tester of the gateway fixes, with 84 real daemons. Three routers of 20 Mbit/s and one of 300 kbit/s shared a segment with a round trip of 60 ms.
It was a regression of the [fix for joint restarts](joint-restart-on-segments.md).

**Symptom.** While the station ran `ventoctl topology`, control traffic took 39% of its link in 5 s. The limit is 20%.

**Cause.** A neighbor inherits the segment's measured capacity if its minimum round trip is similar. That minimum comes from small packets, which take only 5 ms longer at 300 kbit/s.
Only a train of over 5 kB or a standing queue ended the inheritance, and the inherited budget was too large to run out and start a trial.

**Fix.** The pair's own packets limit the inherited capacity. A packet's size, divided by the time that it took beyond the minimum round trip, is a rate that the link can reach.
The highest such rate counts, once three packets of at least 400 bytes have given one. One prompt packet therefore lifts the limit on a fast link. The peak was 13% and 16% in two runs with real daemons.

**Failed attempt.** Ending the inheritance at the first slow train left 23%. One neighbor relayed 49 kB without forming a train.

**Cost.** A fast neighbor whose large packets all meet a queue gets less than the segment's capacity, until one is prompt or a trial measures the pair. That [slowed joint restarts](queue-delay-limits-inherited-capacity.md). No packet is added, and the wire format is the same.
Six simulated joint restarts had the same outages as before. Four with real daemons had outages of 7.1 to 11.0 s and settled in 26 to 44 s, against 4.6 to 6.7 s and 13 to 20 s in two without the fix.
The relay of the lab stalled only in the runs with the fix, so the cause of that difference is not established.

**Still open.** With a round trip under 20 ms, the inherited capacity has no limit. The same mesh with a round trip of 8 ms took 36%. Version 0.2.0 took 37%.
The limit is untested there: a busy host delays packets by as much as a slow link does, and dense segments depend on the inherited capacity.

**Test.** `ChannelTest.SlowStationDoesNotKeepTheCapacityOfAFastSegment` and `CapacityEstimatorTest.DelayOfLargePacketsLimitsTheInheritedCapacity`.
`tests/mesh/test_slow_station.py` simulates a cold start and expects the failure with the short round trip. Its case with the long round trip is a control, which passed before the fix too.
