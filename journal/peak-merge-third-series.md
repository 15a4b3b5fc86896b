# The peak reference merge with shortcuts and the short Confirm

`29eb2dc` (old) and `2b438fd` (new) ran alternately on the same 20 machines of 8 cores, both with link-time optimization. Each run had CPU limits from the start, `--settle-timeout 30 --mover-probe-rate 200`,
and `generate merge --load-profile peak --duration-s 52 --seed S`. [The questions](three-valleys-at-peak.md#questions-for-the-second-real-run) came first. **The merge is no faster than before.**

## Real daemons

| Seed, commit | 9201 new | old | 9202 new | old | 9203 new | old |
|---|--:|--:|--:|--:|--:|--:|
| Cold start, s | 3.7 | 3.8 | 4.0 | 4.3 | over 30 | 3.8 |
| `main_reachable_s` | 0.32 | 0.27 | 0.25 | 0.35 | 0.64 | 0.47 |
| `main_settled_s` | 1.25 | 0.98 | 1.34 | 1.51 | 5.24 | 2.22 |
| Last old locator removed, s | 5.8 | 3.8 | 4.3 | 4.2 | 17.2 | 20.4 |
| 100 first contacts, s | 2.2 | 2.1 | 1.6 | 1.7 | 4.9 | 2.1 |
| `cpu_busy_max_percent` | 25 | 23 | 27 | 65 | 52 | 100 |
| Lost round trips to the Internet | 0 | 2 | 2,714 | 5,429 | 8,816 | 15,314 |
| Queue overflows | 0 | 2 | 100 | 36 | 4,004 | 7,979 |
| Violations, all of `traffic_continuity` | 0 | 0 | 0 | 2 | 8 | 1 |
| Stolen time of the worst host, mean of 40 s, % | 26 | 18 | 22 | 32 | 45 | 52 |

In both runs of seed 9203 most overflows are on the links between four nodes, three of them of 40 to 50 Mbit/s, and over half of the dropped frames had waited 10 ms or more for the relay. They are
probably bursts behind the starved host. The new commit's cold start in that seed went on merging networks for 30 s, and is not traced. Three pairs with that much stolen time do not rank the commits.

## Simulated

All runs held every promise. The old simulator was built without link-time optimization.

| Seeds 9201 to 9205 | `29eb2dc` | Median | `2b438fd` | Median | Target |
|---|---|--:|---|--:|--:|
| `cold_start_s` | 4.7, 4.5, 3.9, 3.8, 3.6 | 3.9 | 3.9, 4.3, 4.1, 3.5, 4.7 | 4.1 | 12 |
| `main_reachable_s` | 0.23, 0.25, 0.21, 0.25, 0.27 | 0.25 | 0.25, 0.24, 0.20, 0.25, 0.26 | 0.25 | 0.3 |
| `main_settled_s` | 1.09, 1.16, 1.12, 1.21, 1.28 | **1.16** | 0.99, 1.15, 1.30, 1.30, 1.40 | **1.30** | 1.0 |
| Last old locator removed, s | 4.0, 3.6, 4.4, 3.8, 3.6 | 3.8 | 3.6, 3.6, 4.4, 3.7, 3.7 | 3.7 | 4 |
| 100 first contacts, s | 2.19, 1.92, 2.00, 1.89, 1.71 | 1.92 | 1.96, 2.12, 2.03, 2.07, 1.98 | **2.03** | 2 |
| Bridge, kB, with first contacts | 39, 45, 45, 49, 53 | 45 | 37, 41, 53, 50, 57 | 50 | |
| Lost round trips, first lookups included | 140, 1,555, 3,562, 98, 41 | 140 | 109, 534, 687, 124, 10 | 124 | |
| `cpu_busy_max_percent` | 22, 24, 28, 23, 24 | 24 | 19, 18, 18, 20, 20 | 19 | |

`7c8357d`, which precedes the [short Confirm](short-confirm.md), settled after 1.04, 1.17, 1.31, 1.39 and 1.25 s. Confirm overlaps Announce, so shortening it gains nothing in a healthy mesh.
A repetition of seed 9204 on another machine, with 7 threads and a record, took 1.38 s; the other four repeated exactly. That difference is not explained.

## Where the time goes in `2b438fd`

The limit is counted as in [the first series](peak-merge-table.md#the-limit). Seed 9203 is the simulated median.

| 50% / 90% / last node, s | Limit | Simulated 9203 | Real 9201 | Real 9202 | Real 9203 |
|---|--:|---|---|---|---|
| Route to the other network | 0.13 | 0.16 / 0.17 / 0.20 | 0.15 / 0.16 / 0.32 | 0.16 / 0.18 / 0.25 | 0.16 / 0.21 / 0.64 |
| New locator installed | | 0.59 / 0.62 / 1.28 | 0.58 / 0.62 / 0.75 | 0.79 / 0.83 / 0.90 | 0.98 / 1.12 / 2.20 |
| New locator preferred | 0.53 to 0.56 | 1.04 / 1.07 / 1.30 | 1.05 / 1.09 / 1.25 | 1.19 / 1.23 / 1.34 | 2.75 / 2.95 / 5.24 |
| Old locator removed | | 4.30 / 4.31 / 4.35 | 5.64 / 5.67 / 5.83 | 4.10 / 4.13 / 4.32 | 16.3 / 16.4 / 17.2 |
| First contacts: 50% / 99% / last | | 0.82 / 2.01 / 2.03 | 1.12 / 2.06 / 2.17 | 0.94 / 1.59 / 1.62 | 1.04 / 4.13 / 4.89 |
| Most common cause of the last tenth to prefer | | A busy hub | Stolen time | Stolen time | Stolen time |

| Percent until 90% prefer: computing, sending, netlink, stolen, waiting | Simulated 9203 | Real 9201 | Real 9202 | Real 9203 |
|---|---|---|---|---|
| Mean mover | 6.1, 0.8, 0.3, 0, 92.8 | 4.9, 1.0, 0.6, 2.1, 91.3 | 4.4, 0.9, 0.6, 1.7, 92.3 | 4.2, 0.8, 0.6, 3.2, 91.2 |
| Busiest node, a hub | 66, 10, 0, 0, 24 | 59, 13, 1, 0, 26 | 71, 12, 0, 0, 17 | 58, 10, 0, 0, 32 |

State files were in memory, so no node spent time on disk.

| The movers wait for, % of that time | Simulated 9203 | Real 9201 | Real 9202 | Real 9203 |
|---|--:|--:|--:|--:|
| The handshake and the first route | 9 | 9 | 9 | 4 |
| The coordinator's decision | 5 | 5 | 5 | 11 |
| The grant of a slot, with a new top level except in the last column | 26 | 29 | 25 | 16 |
| Attach | 7 | 5 | 17 | 1 |
| Announce | 43 | 42 | 32 | 60 |
| Switch | 11 | 10 | 12 | 10 |

## What stands in the way

The merge takes 2.3 to 2.4 times its limit, simulated and in the two real runs on healthy hosts. 90% of the movers have installed their locator after 0.62 s, and Announce ends 0.33 to 0.36 s later (simulated 9203, real 9201).
The switch thus waits for the slowest answers of 1,200 nodes, through hubs that are 70% busy and links that lose 1 to 3%. The grant is the other large part, and meets a bridge that the first contacts fill.
