# Where the time of the peak reference merge goes

## Questions

1. With 3,700 real daemons of version 0.3.0 under the peak profile, how far is the merge from its limit, which step takes the time, and is it CPU, airtime or waiting?
2. Does the simulator's CPU model give the same table, so that design work can rely on it?
3. On the same machines and seeds, what do the later changes gain?

One 32-core host cannot answer them: 300 daemons with the lab already take about 6 cores, and its route changes slow down with the number of namespaces.
The runs use 16 machines of 8 cores, about 230 daemons each. One run answers the first two questions, and three alternating pairs the third.

## The limit

`vento-lab time-table` counts it from the scenario. A hop takes the link's delay, the airtime of 160 bytes, and 33,000 instructions to send and receive.
A flood takes the fastest paths from the bridge to the farthest node. All routes need 3 bridge crossings and a flood. A safe renumbering adds 4 crossings and 7 floods
([performance.md](../docs/performance.md#reference-merge)). Loss, fan-out and other traffic are left out, so no design can reach it.

## First run: 0.3.0 collapses before the merge

Seed 7401, `--unlimited-cold-start --mover-probe-rate 200`, the link up 20 s after the flows begin, and 32 s more. The hosts' mean load was 60% and their highest 94%; other guests
took up to 5 to 59% of a host's second. The CPU limit still lost its late wakeups ([lab-cpu-limit.md](lab-cpu-limit.md)). So this run shows the failure, and gives no figure.

| Percent of the CPU, in 4 s intervals from the start of the flows | 1 to 5 s | 5 to 9 s | 13 to 17 s | 29 to 33 s |
|---|--:|--:|--:|--:|
| Gateways, real: the least and the most | 71 to 95 | 75 to 98 | 59 to 97 | 53 to 97 |
| The hub with 163 links, real | 55, and 44 stolen | 73, and 26 stolen | 74, and 25 stolen | 81, and 18 stolen |
| Mean node, real | 4 | 5 | 5 | 5 |
| Gateway changes, first choices included | 323 | 153 | 85 | 242 |

All nine gateways were saturated within 5 s, and seven never recovered. Of the Internet round trips, 64% were lost before the merge. The hubs then lost adjacencies, and routes looped for up to 3.1 s.
Half of the nodes had a route across the bridge after 0.22 s and 90% after 0.39 s, but the mover asked four times for its slot and never got it. The run ended with 9 networks,
925 violations, no first contact across the bridge, and no duplicate address.

The simulator, on the same scenario:

| Last node | Time, s | Limit, s | Counted as |
| --- | --- | --- | --- |
| Route to the other network | 0.608 | 0.131 | 3 bridge crossings of 30 ms, 1 flood of 40 ms |
| New locator preferred | 3.944 | 0.532 | 7 bridge crossings of 30 ms, 8 floods of 40 ms |

| Phase | Nodes | 50%, s | 90%, s | Last, s | The last tenth: why, by node count |
| --- | --- | --- | --- | --- | --- |
| Route to the other network | 3700 | 0.327 | 0.355 | 0.608 | 264: a wait on a lossy link; 78: busy CPU of 2270 (163); 12: busy CPU of 2999 (133) |
| New locator installed | 1200 | 0.653 | 0.723 | 1.278 | 75: busy CPU of 2999 (133); 23: busy CPU of 2976 (59); 15: busy CPU of 2624 (51) |
| New locator preferred | 1200 | 2.154 | 2.182 | 3.944 | 64: busy CPU of 2999 (133); 32: busy CPU of 2976 (59); 15: busy CPU of 3161 (22) |
| Old locator removed | 1200 | 31.374 | 31.402 | 31.515 | 103: busy CPU of 2624 (51); 12: distance; 4: busy CPU of 2999 (133) |

| First contacts across the bridge | 50%, s | 99%, s | Last, s |
| --- | --- | --- | --- |
| 100 | 0.930 | 30.000 | never |

| Percent of the first 2.18 s | Computing | Sending | Netlink | Disk | Stolen | Waiting |
| --- | --- | --- | --- | --- | --- | --- |
| Mean node | 5.0 | 1.0 | 0.1 | 0.0 | 0.0 | 94.0 |
| Mean mover | 6.3 | 1.2 | 0.1 | 0.0 | 0.0 | 92.4 |
| Busiest: 2339 (14, gateway) | 94.2 | 4.4 | 1.3 | 0.0 | 0.0 | 0.0 |
| Busiest: 2999 (133) | 69.6 | 16.1 | 1.3 | 0.0 | 0.0 | 13.0 |
| Busiest: 2976 (59) | 71.3 | 12.5 | 1.0 | 0.0 | 0.0 | 15.2 |
| Busiest in the 5 s before: 2339 (14, gateway) | 95.3 | 3.5 | 1.2 | 0.0 | 0.0 | 0.0 |

| From, s | Step | Waits for | Time, % | Offered to the bridge, % | Busy CPUs |
| --- | --- | --- | --- | --- | --- |
| 0.000 | The link comes up | the handshake and the first route | 6.8 | 33.7 | 3 |
| 0.148 | The first route | the mover's coordinator to hear and decide | 3.0 | 94.9 | 1 |
| 0.215 | `commit` at node 3161 (merge) | the grant of a slot | 14.1 | 128.8 | 6 |
| 0.523 | `attach` at node 3161 (merge) | the mover's quorum | 3.3 | 242.3 | 10 |
| 0.594 | `announce` at node 3161 (merge) | every mover to install its locator | 36.2 | 40.0 | 14 |
| 1.383 | `confirm` at node 3161 (merge) | the destination's members to have the route | 29.3 | 19.9 | 22 |
| 2.024 | `switch` at node 3161 (merge) | the wave that makes the movers prefer their locators | 7.2 | 125.8 | 11 |

## 0.3.0 and `3e2b7a7`, alternately

20 machines of 8 cores, the same options, and 35 s for the cold start. Each build had the signature costs of its own router build. **Other guests took much of the hosts' time,** so every
time is an upper bound, and three pairs cannot separate small differences. The hosts' own load stayed under 91%. "No" means not within the run, which ended 32 s after the link came up.

| Seeds 7401, 7402, 7403 | Limit | 0.3.0 | `3e2b7a7` |
|---|--:|---|---|
| Cold start, without CPU limits, s | | 27.5, 22.3, 14.6 | **no, no,** 19.2 |
| `main_reachable_s` | 0.13 | no, 30.3, 15.7 | 1.71, 31.9, 0.51 |
| `main_settled_s` | 0.50 to 0.58 | no, 30.3, 25.4 | 5.34, 31.9, 2.46 |
| Last first route across the bridge, s | 0.13 | 29.4, 2.28, 5.90 | 1.71, 2.90, 0.51 |
| Last mover prefers its new locator, s | 0.50 to 0.58 | no, 4.35, 25.4 | 5.34, 5.22, 2.46 |
| Last old locator removed, s | | no, no, no | 31.2, 14.8, 7.7 |
| First contacts: the median; all 100, s | | no, no, no; no, no, no | 4.8, 14.9, 1.3; no, no, 2.6 |
| `cpu_busy_max_percent` | | 100, 100, 100 | 100, 100, 32 |
| Lost Internet round trips, first lookups included, % | | 22, 23, 19 | 8.7, 14, 0.3 |
| `internet_outage_p99_s` | | 15, 18, 19 | 6.0, 7.0, 1.0 |
| `max_loop_s` | 0 | 1.24, 1.29, 0.71 | 0.04, 0.03, 0.02 |
| Violations; none was a duplicate address | 0 | 217, 9,256, 32 | 154, 236, 2 |
| Most stolen share of a host's second, % | | 82, 78, 59 | 88, 75, 70 |
| Longest delay between hosts, s | | 1.07, 1.83, 0.11 | 0.68, 0.42, 0.28 |

- **0.3.0 is limited by CPU time.** Its gateways are saturated from the start of the flows to the merge and beyond. In seed 7403, Confirm took 90% of the merge.
- **The new build's cold start is worse, or at least no better.** In two seeds it had not settled when the flows and the CPU limits began. Confirm took 7 to 15 s for some level-2 groups, and
  in seed 7401, 110 nodes founded networks 24 to 28 s after the start. The largest hub was then at 100% until the merge, and stable flows were out for over 12 s. These two runs measure
  a merge into an overloaded mesh.
- The median Confirm of a single node's move in the cold start took 0.21, 0.13 and 0.15 s with 0.3.0, and 1.21, 1.52 and 0.32 s with the new build. The share that took 1.0 to 1.5 s rose from 1 or 2% to 18 to 27%.
  That points at waves that wait for a permit until `kMaxPermitDelay`, 1 s, but is not proven. The simulator settles these two scenarios in 11.4 and 12.8 s without CPU limits; 0.3.0 took 9.7 s for the first.
- In seed 7403 the two violations are one lost packet each, to one node, 0.1 s after the link came up, on a path whose routes delivered. They are not traced either.
- `cpu_busy_max_percent` hides two peaks of that run. Two gateways were at 99% for 8 s while the flows started, and all nine at 41 to 91% after the merge, also those that did not move.

Seed 7403 with `3e2b7a7`, the only run that met a settled mesh. Links are in parentheses:

| Last node | Time, s | Limit, s | Counted as |
| --- | --- | --- | --- |
| Route to the other network | 0.512 | 0.137 | 3 bridge crossings of 30 ms, 1 flood of 47 ms |
| New locator preferred | 2.457 | 0.584 | 7 bridge crossings of 30 ms, 8 floods of 47 ms |

| Phase | Nodes | 50%, s | 90%, s | Last, s | The last tenth: why, by node count |
| --- | --- | --- | --- | --- | --- |
| Route to the other network | 3700 | 0.192 | 0.254 | 0.512 | 149: a wait on a lossless link; 112: CPU time stolen by the host; 75: a wait on a lossy link |
| New locator installed | 1200 | 0.630 | 0.802 | 1.247 | 104: CPU time stolen by the host; 6: busy CPU of 3442 (24); 5: a wait on a lossless link |
| New locator preferred | 1200 | 2.017 | 2.072 | 2.457 | 51: CPU time stolen by the host; 39: a wait on a lossless link; 20: a wait on a lossy link |
| Old locator removed | 1200 | 7.251 | 7.306 | 7.694 | 67: a wait on a lossless link; 53: a wait on a lossy link; 1: CPU time stolen by the host |

| First contacts across the bridge | 50%, s | 99%, s | Last, s |
| --- | --- | --- | --- |
| 100 | 1.307 | 2.507 | 2.570 |

| Percent of the first 2.07 s | Computing | Sending | Netlink | Disk | Stolen | Waiting |
| --- | --- | --- | --- | --- | --- | --- |
| Mean node | 3.2 | 0.6 | 0.5 | 0.0 | 1.6 | 94.0 |
| Mean mover | 4.0 | 0.6 | 0.6 | 0.0 | 3.1 | 91.6 |
| Busiest: 435 (182) | 60.3 | 16.9 | 0.4 | 0.0 | 0.0 | 22.4 |
| Busiest: 2639 (106) | 57.3 | 9.7 | 1.0 | 0.0 | 3.6 | 28.4 |
| Busiest: 3302 (48) | 41.5 | 8.7 | 1.2 | 0.0 | 4.5 | 44.0 |
| Busiest in the 5 s before: 435 (182) | 23.3 | 8.2 | 0.3 | 0.0 | 0.0 | 68.2 |

| From, s | Step | Waits for | Time, % | Offered to the bridge, % | Busy CPUs |
| --- | --- | --- | --- | --- | --- |
| 0.000 | The link comes up | the handshake and the first route | 5.9 | 41.4 | 0 |
| 0.123 | The first route | the mover's coordinator to hear and decide | 1.6 | 20.2 | 4 |
| 0.157 | `commit` at node 2736 (merge) | the grant of a slot | 6.5 | 75.3 | 4 |
| 0.292 | `switch` at node 435 (new top level) | the mover to get the destination's answer | 8.8 | 79.7 | 8 |
| 0.475 | `attach` at node 2736 (merge) | the mover's quorum | 2.0 | 112.0 | 17 |
| 0.516 | `announce` at node 2736 (merge) | every mover to install its locator | 58.6 | 80.9 | 2 |
| 1.731 | `confirm` at node 2736 (merge) | the destination's members to have the route | 8.9 | 85.6 | 0 |
| 1.915 | `switch` at node 2736 (merge) | the wave that makes the movers prefer their locators | 7.6 | 85.2 | 1 |

| Route to the other network: node (links) | At, s | Hop, ms | Least, ms | Loss, % | Sender's CPU, % | Own CPU, % |
| --- | --- | --- | --- | --- | --- | --- |
| 389 (4) | 0.123 |  |  |  |  |  |
| 2548 (2) | 0.127 | 4 | 30 | 5 | 14.7 | 6.6 |
| 3190 (3) | 0.129 | 3 | 1 | 0 | 6.6 | 5.3 |
| 2651 (16) | 0.139 | 9 | 3 | 0 | 5.3 | 19.9 |
| 3325 (21) | 0.157 | 19 | 3 | 0 | 19.9 | 32.0 |
| 3484 (17) | 0.224 | 67 | 2 | 3 | 37.9 | 13.8 |
| 3084 (1) | 0.512 | 288 | 5 | 3 | 16.9 | 76.0 |

| New locator installed: node (links) | At, s | Hop, ms | Least, ms | Loss, % | Sender's CPU, % | Own CPU, % |
| --- | --- | --- | --- | --- | --- | --- |
| 2612 (20) | 0.512 |  |  |  |  |  |
| 3067 (13) | 0.521 | 8 | 4 | 0 | 81.7 | 30.7 |
| 3028 (4) | 0.533 | 12 | 1 | 1 | 31.5 | 16.7 |
| 3110 (36) | 0.559 | 26 | 4 | 0 | 22.7 | 73.9 |
| 2749 (2) | 0.571 | 13 | 1 | 3 | 100.0 | 11.7 |
| 2576 (11) | 0.605 | 33 | 4 | 3 | 10.2 | 38.5 |
| 3407 (15) | 0.612 | 8 | 2 | 0 | 37.8 | 55.4 |
| 3550 (19) | 1.074 | 461 | 2 | 0 | 33.5 | 17.1 |
| 2561 (1) | 1.247 | 174 | 5 | 0 | 25.3 | 11.6 |

| New locator preferred: node (links) | At, s | Hop, ms | Least, ms | Loss, % | Sender's CPU, % | Own CPU, % |
| --- | --- | --- | --- | --- | --- | --- |
| 2736 (33) | 1.940 |  |  |  |  |  |
| 2612 (20) | 1.950 | 10 | 2 | 0 | 76.5 | 56.8 |
| 2651 (16) | 1.966 | 16 | 3 | 3 | 56.8 | 34.6 |
| 3190 (3) | 1.985 | 18 | 3 | 0 | 38.6 | 27.6 |
| 2783 (15) | 1.997 | 12 | 2 | 3 | 31.4 | 36.5 |
| 2611 (9) | 2.051 | 54 | 5 | 0 | 29.5 | 44.5 |
| 2545 (1) | 2.457 | 406 | 2 | 0 | 19.0 | 7.8 |

## Real and simulated

The simulated column is from [peak-baseline.md](peak-baseline.md), with other seeds and the slightly later `f3fc6d1`.

| | 0.3.0, real | Simulated | New, real, seed 7403 | Simulated, median |
|---|--:|--:|--:|--:|
| Half of the nodes have a route, s | 0.37 to 0.53 | 0.20 to 0.23 | 0.19 | 0.21 |
| `main_reachable_s`; `main_settled_s` | 16 to no; 25 to no | 1.2; 5.3 | 0.51; 2.5 | 0.42; 1.8 |
| Announce's share of the merge, % | | | 59 | 58 in one seed |
| Busiest CPU before the merge, % | 100 | 100 | 32 | 23 |
| Lost round trips, % | 19 to 23 | about 8 | 0.3 | 0.02 |

For a mesh that is not overloaded, the times agree within 40% and name the same step. The simulator is too optimistic about overload, for these reasons:

- It has no gateway sessions. Real homes probe their gateway, look up a second one and change when the first is late, which adds load to both. In the first run, nine real gateways were saturated before the merge and one simulated.
- A real mean node was two to three times as busy while the flows started. Some of that is the CPU limit, which overcharges nearly idle daemons by up to a factor of 2.
- The hosts' stolen time delayed single hops by hundreds of milliseconds, and a wave waits for its slowest node. For both waves in the table above, it is the most common cause of the last tenth. A mesh of routers has no such delay.

The simulator blames one saturated hub for Announce. In the real run two CPUs were busy during it, but the slowest hop to the last node took 461 ms on a lossless link between two nodes that were at most a third busy.

## What stands in the way, and next

The merge takes 4 times the limit, and the mean mover waits for 92% of it, so the coordination has to change: Announce still waits for every mover. Before that:

1. Find which permits the waves of a cold start wait for on real daemons.
2. Cheapen a gateway's first contact and its work after a merge, and run the real gateway selection in the simulator.
3. Repeat this table on hosts without other guests, with a cold start that may take 60 s.

[peak-merge-repeat.md](peak-merge-repeat.md) has the next series.
