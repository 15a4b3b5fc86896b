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
