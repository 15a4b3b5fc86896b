# A joint restart on fast segments left routers without a locator for 21 s

**Found by** a model tester of the protocol core, with 78 real daemons on a chain of seven segments of 20 Mbit/s and a round trip of 32 or 60 ms. Version 0.2.0 had an outage of 14.7 s.

**Symptom.** All daemons restarted together. Every router removed its inherited locator after 4 s, and some had no other for 16 to 21 s. The limit for an outage is 12 s.

**Cause.** A joint restart ends every committee, so the mesh starts anew. From a round trip of 20 ms, each adjacency was treated as a possible slow bridge: it ignored the capacity that the interface had measured,
and the interface made no early trial. Each therefore stayed at its share of 256 kbit/s. The founder waited 3 s as on a slow segment, and a division took 12 s.

**Fix.** A fast result also stands for the neighbors on the segment whose round trip is within a quarter of the measured one. A segment without a result makes its first trial at once, unless its round trip is 100 ms or more.

The longest time without a locator, with a round trip of 60 ms:

| Run | Before | After |
|---|--:|--:|
| Real daemons, on a loaded host | 18.7 and 21.4 s | 5.3, 7.1 and 8.7 s |
| Simulated, five seeds | 9 to 17 s | 2 to 3 s |

The simulated cold start of that mesh takes 6 to 8 s instead of 30 to 34 s.

**Not changed.** The inherited locator still goes after 4 s if no group routes it. The inherited routes end at that time, so keeping it would deliver no packet.

**Cost.** One early trial per node on a segment with a round trip of 20 to 100 ms. Segments of about 1 Mbit/s now behave like those with a short round trip: joins at the far end time out, and those nodes found networks that merge later.
In 15 simulated restarts of four such segments with 2% loss, the last node renumbered after 31 to 49 s, instead of 7 to 51 s. Three of their cold starts took about 35 s to settle, and none had taken over 17 s.

**Still open.** In 5 of those 15 runs traffic was out for over 12 s, against 14 before. In those that we looked at, the locators were routed and a stable address did not answer.

**Test.** `tests/mesh/test_segment_restart.py` and `CapacityEstimatorTest.ResultStandsForOtherNeighborsOfASegmentWithASimilarRoundTrip`.

## Segments of 1 Mbit/s

Loop-free routing and the lookup queue made these worse than in 0.3.0. A dump of the busiest router showed that its channels used 7% of their links, and two causes:

- Measured neighbors cost 145 and the others 16. Each measurement changed routes, and the one unmeasured neighbor attracted them all: 12 kB waited in its channel.
- Routes that borrow from the interface's budget keep the neighbor's own bucket empty, and lookups could not borrow.

| **Simulated** restarts | Seeds | Outage over 12 s | Other violations |
|---|--:|--:|--:|
| Version 0.3.0 | 24 | 6 | 0 |
| Before, with lookups promoted to the control priority behind a backlog | 24 | 12 | 2 |
| Unmeasured neighbors inherit the rate | 16 | 4 | 0 |
| That, and lookups borrow | 16 | 4 | 0 |
| That inheritance, and promotion on every segment | 16 | 4 | 0 |
| **Inheritance and borrowing, without any promotion** | 24 | 1 | 0 |
| The same with seeds 101 to 124 | 24 | 1 | 0 |

The promotion is deleted. All 45 routers still renumber, as they do with 0.3.0.

## The last outages

Three of 64 simulated restarts still had an outage of over 12 s. We expected the time from the restart to the first locator to be the cause. In the run that we traced, the stable flow had not worked
before the restart either. The destination published its record five times in 8 s, and no copy arrived: 4 kB waited between the two busiest routers, and left at 400 B/s. Floods of voter routes borrowed from the segment's budget,
which kept that neighbor's own bucket empty, and publications could not borrow.

Once they could, more restarts collapsed in another way. The founder's neighbors had their grants, but waited in Confirm because of their inherited locators, which they removed 0.2 s later.
After 5 s without a locator they abandoned the grants, and 27 nodes founded networks.

| **Simulated** restarts; each row adds to the previous one | Seeds | Outage over 12 s | Longest outage of a stable address, s |
|---|--:|--:|--:|
| Before | 64 | 3 | 13.3 |
| Publications borrow | 64 | 1 | 30.8 |
| A node whose inherited locators are gone switches at once | 72 | 0 | 10.9 |

The test is no longer an expected failure.
