# A budget for rapid probes, and repeated interruptions

[late-links.md](late-links.md) left five regressions. All figures here are **simulated** unless they say otherwise. "Before" is `29eb2dc`.

## The budget

The interval stopped growing at 100 ms, so the budget held only up to 33 busy links. And a link with two packets a second was probed as often as one with thousands.

| Option | Verdict |
|---|---|
| Equal shares without the limit of 100 ms | Not built. The busiest link of a hub with 80 would wait 240 ms |
| Intervals in proportion to 1 / sqrt(load), which minimizes the lost packets | Not built. Its sums need no sort, but the limit of 36 ms wastes the share of a very busy link |
| **Four exchanges a second for every busy link, and the rest in the order of the load** | Kept. It is one sort a second |
| Finding every bridge, by a flag that spreads from the leaves | Not built. The flag sustains itself once a chain closes into a ring. Only the first step is built: the only uplink of a hub |

| Busy links of a hub of 400 MIPS, in a wheel: its busiest second, with all its other work | 10 | 30 | 60 | 100 |
|---|--:|--:|--:|--:|
| Before | 7.5% | 10.3% | 18.6% | 31.0% |
| After | 5.5% | 10.2% | 11.6% | 15.3% |

Each is one run. Above 83 links, the four exchanges of each exceed the budget, and two hellos a second on each link add an estimated 3.5% at 100.
With 1,900 nodes at peak load and no fault (one seed), the mean control traffic fell from 1,977 to 1,658 B/s, and the busiest CPU from 22.6 to 21.3%.
**The 38 to 62% of the largest real hub was not measured again,** and the simulator never showed it.

## Repeated interruptions

A silence that ended counted as a round trip, so that repeated stalls cause no detours. Repeated cuts then caused none either. The acknowledgment tells them apart:
a stall delays packets, and a cut loses them. A link with two cuts or carrier losses within 5 s also costs 256 more, so the traffic does not return to it.

| 30 interruptions under two flows of 100 packets/s: undelivered packets, seeds 11 to 13 | 0.3.0 | Before | After |
|---|---|---|---|
| Cuts of 150 ms every second | 420, 270, 270 | 309, 701, 549 | 22, 45, 35 |
| The carrier flaps every 0.7 s | 3, 15, 14 | 14, 31, 24 | 11, 27, 21; with the penalty held through the damping, 8, 19, 15 |

The carrier case is still worse than with 0.3.0, since its first two detours wait for their permits.

| Worst time to a detour after six cuts, 10 seeds, ms | 0.3.0 | Before | After |
|---|--:|--:|--:|
| Round trip 6 ms; cuts of 0.5 s, 3 s apart | 1,002 | 980 | 59 |
| Round trip 54 ms; cuts of 2 s, 8 s apart | 504 | 1,200 | 525 |
| The same, 3 s apart | 1,980 | 1,778 | 657 |
| Round trip 54 ms; cuts of 0.5 s, 3 s apart | 1,396 | 1,384 | 1,306 |

The long round trip had another cause: each cut counted as six lost packets of the few that an unmeasured link sends, which raised the probe count and the retry interval.
An outage now counts as one. A suspect silence still delays the next *suspicion*, which can flood exports, so the last row has hardly changed.

**A failed attempt.** Every gap of six packets first counted as an outage. Jitter reorders a burst into such a gap, whose late arrivals then erased real losses, and `LossAndJitterAreRarelyLate` failed.
The gap must now follow a silence of 250 ms.

## Shared radios

A segment had no bursts, and an interval of 62 ms for each neighbor. Leaves now take no share, and all pairs of the other routers take 5% of the airtime.
Among three routers, a cut is late within 100 ms in six of six seeds. No run with real radios has measured that.

## Small frames

Route floods among 10 to 12 routers on one segment sent up to 15,000 frames a second, of about 100 bytes, and overflowed its queue.

| Option | Flow packets dropped, in seven failing `slow-cpus` scenarios with three seeds each |
|---|--:|
| Before | 256 |
| Charging each frame's airtime to the pacer | Not built: the bursts of 12 routers together still exceed the queue |
| Spacing small packets by each channel's own queueing delay | 32. A due acknowledgment let the routes pass |
| **Spacing them by the delay of the whole interface, also beside an acknowledgment** | 18, of which 17 in one run |

The campaign then failed 1 of the seeds 1 to 200 instead of 8, and that one lost packets to a stable address, without a full queue. The kept version also has a least spacing, and longer burst timeouts behind a queue.
It passed 60 of 60 fresh seeds, four of them inconclusively.

The spacing has a price on a larger segment. There, 24 routers that all hear each other join a chain of 40 (three seeds):

| | `reachable_s` | `settled_s` | Undelivered packets |
|---|---|---|---|
| Before | 0.12, 0.09, 0.25 | 11.6, 13.5, 10.4 | 10, 4, 9 |
| `15473a50`, which has other changes to merges too | 2.10, 2.09, 2.11 | 3.1, 4.1, 2.6 | 0, 0, 1 |
| Not kept: the least spacing is at most 25 ms instead of 115 ms | 1.93, 0.09, 1.71 | 1.9, 3.4, 1.7 | 1, 1, 4 |

We attribute the later routes to the spacing, but did not trace them. All pairs still exchange every route; one multicast for the segment would remove the cause.
The queueing delay is also one value for the interface, so one slow station delays the bursts of the others for a few samples.

## The leaves of a late hub

| Change | Result |
|---|---|
| Every idle leaf probes after 8 s instead of 3 s | Dropped. Leaves found the exit of their hub's daemon 5 s later, and `group-restarts-while-notify-waits` failed in 2 of 72 seeds instead of none |
| **Leaves do so for a minute after their hub was late** | Kept. Its gain at 40 MIPS is not measured |
| **An interface with a neighbor sends a hello only every 4 s while the hub is late** | A returning hub with 600 leaves is reachable after 3.24 to 3.38 s instead of 3.68 to 3.69 s (three seeds) |

`test_starved_hub.py` still fails. On a host with a load of over 100, it settled within its 30 s in one of five runs, and otherwise after 44 s, 54 s, or not within 30 or 60 s.
It needs 0.23 to over 0.3 s of CPU time, and has 0.15 s. In the run that passed, 67% was in the kernel, and `sendmmsg` took 48%, of which half delivered the packet to the leaf's socket.
Only fewer packets for each admitted leaf can halve that.
