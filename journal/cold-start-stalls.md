# Stalls in a cold start

## Problem

Cold starts of 1,000 daemons took 2 to 8 s, and those of two `rooftops` islands 10.3 s, with processors idle for seconds at a time.
In the logs that we read, each long gap was one Confirm wave of a new sibling. That wave crosses every link of the parent group, so one
slow link stops all divisions.

We first suspected route damping and the scan of all neighbors in `has_failed_peer`. No simulated wave waited 60 ms for a route, and the
scan was not among the 40 busiest functions of a profile. The waves waited in the pacer: a link counts as 256 kbit/s until a trial has
measured it, and a few of the 3,700 channels missed their trial.

## Causes

| Cause | Effect | Change |
|---|---|---|
| A trial started only with a transmission, which an empty bucket delayed | 0.3 to 1 s for each such link | On a link with a short round trip and no result yet, an acknowledgment starts it too |
| A relay computed its queue delay from the default rate, and dropped the requests of a hub's leaves | One retry interval of 0.4 s | Such a link reports no queue delay |
| `ventod` converted a receive timestamp with two clock readings in different functions. Any delay between them can reverse two packets of a train | No result, and 25 kbit/s for 6 s | Both clocks are read together, again if that took over 2 µs |

The third is inferred: seven real trials of five packets reported a train of three. We did not count such trials after the change.

| Simulated `cold_start_s`, 1,000 nodes, seeds 1-16, median / worst, cumulative | `rooftops` | `hubs` |
|---|--:|--:|
| Before | 2.11 / 3.47 | 1.15 / 1.28 |
| Trial after an acknowledgment | 1.15 / 2.21 | 1.15 / 1.28 |
| No queue delay before a result | 1.21 / 1.36 | 0.92 / 1.01 |

The election takes 0.7 s of each. With 1 ms links, `rooftops` went from 4.5 / 5.1 to 2.8 / 3.4 s (8 seeds).

| Real daemons, alternately on an idle 32-core machine, seeds 2962975422-4 | Before (`8868a4c`) | All three changes (`6fe1451`) |
|---|---|---|
| 680 + 320 `rooftops` | 4.76, 7.77, 6.56 | 3.88, 4.01, 3.91 |
| 1,000 `hubs` | 1.93, 1.99, 1.94 | 1.94, 2.15, 1.89 |

None of these three `hubs` starts had a stall before the change either. The `rooftops` start now peaks at 83 to 88% of all processors.

## Five fresh seeds

Real daemons ran alternately on one 32-core virtual machine (seeds 3992817854, 3574065849, 481750102, 519186781 and 829476368). The scenarios
were those of the benchmark, shortened to 1, 10 and 31 s. The new build also had other changes, among them the pipelined joins that were
later removed. No run violated a promise or lost a packet.

| Median / worst | `8868a4c` | `094abcc` |
|---|--:|--:|
| Cold start of 1,000, s | 3.32 / 7.95 | 2.03 / 7.74 |
| Cold start of the `rooftops` islands, s | 12.6 / 13.9 | 4.7 / 6.1 |
| Their merge, `settled_s` | 0.30 / 0.60 | 0.49 / 0.77 |
| Cold start of 680 + 320, s (10 runs) | 3.09 / 9.44 | 1.88 / 5.94 |
| Their merge, `reachable_s` | 0.11 / 0.25 | 0.14 / 0.18 |
| Their merge, `settled_s` | 0.45 / 0.64 | 0.50 / 0.68 |
| The same with a coordinator killed | 6.0 / 9.1 | 3.8 / 7.7 |
| Median RSS after the cold start of 1,000, MiB | 2.91 / 2.91 | 3.36 / 3.38 |

In two of the five rounds of each build, the machine waited about 300 s in total for its host's processors. The start of 7.74 s was in one
of them; we kept no record that could rule out a further stall. The kill hits a different node in each run, so that row shows no gain.

## Not kept

Simulated with 1 ms links, mean of 8 seeds of 1,000 `rooftops` nodes. The counts end when the last node has a locator.

| Change | Packets | Route writes | `cold_start_s` |
|---|--:|--:|--:|
| None | 568,000 | 110,000 | 2.94 |
| Delay an improved route that keeps its next hop by 500 ms | 462,000 | 106,000 | 2.84 |
| Retire no identity until 1 s after the latest new group | 441,000 | 88,000 | 2.91 |
| Both | 357,000 | 84,000 | 2.82 |

Neither saved more than 5% on 1,000 `hubs` nodes. The first delay adds up along a path, so source routes would be stale for many seconds.
The second saved only 9% together with pipelined joins, and moves the retirements to a time when the mesh carries traffic. Pipelined joins
have since been removed, so it may be worth a real measurement. Counting the short start-up drain from a node's first locator, instead of
from its start, changed a start of 2,500 nodes from 4.04 to 4.01 s.

## Open

- 3,700 daemons on a host that also ran simulations took 53 s, with two locators per node. Group moves stayed in Announce for seconds,
  probably behind the kernel's one address worker. Adding a locator's local route from the daemon might avoid that worker; we did not try it.
- Some simulated `rooftops` starts have every locator after about 1 s but a `cold_start_s` above 2 s. The only events in between are
  retirements, so one of them probably interrupts a route briefly.
