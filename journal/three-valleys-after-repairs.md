# Three valleys with replacement groups and gateway registries

[The questions](three-valleys-at-peak.md#questions-for-the-third-real-run) came first, and that entry has the schedule. Times count from the power loss or the return, unless stated.
All runs had 6,000 real daemons, 270 s of scenario, a round trip of 5 ms with 4 ms of jitter between machines of 8 cores, and `--settle-timeout 35 --mover-probe-rate 200`.

## Decision: no run on 1,000 machines

The rule was to go there only after a clean run on a few dozen machines. In the best run the merges, the crowd and the partition were clean. The return of the 570 routers was clean in none,
so 1,000 machines would have shown the same violations for about 550 core-hours.

## Two rehearsals of seed 9101

| | `2b438fd`, for 330 s | `f0344968` with an early form of the compression | `bb8d914b`, without the compression |
|---|--:|--:|--:|
| Machines | 32 | 32 | 40 |
| Mean load; mean stolen time of the median and the worst host, % | | 63; 10 and 60 | 41; 8 and 51 |
| Longest delay between hosts, s | 0.36 | 12.4 | 0.59 |
| Cold start, s | 16.9 | Over 35 | 21.9 |
| Violations before the power loss; during it; after the return | 4; 37; 1,140 | 13,274 in all | 0; 2; 113 |
| Duplicates; longest loop, ms | 0; 22 | 0; 66 | 0; 52 |
| Connected nodes that founded a network during the outage | About 300 | 165 | 13 |
| The root | Closed | Closed | Survived |
| Networks at the end | 1 | 452 | 16 |
| `internet_outage_p50_s`; `internet_outage_p99_s` | 2.5; 66 | 6.5; 75 | 3.5; 27.5 |
| `lag_admissions` | The former relay | 279,350 | 52,016 |

The middle run is no measurement of the daemon's best case, but it shows a failure mode. Two hosts stalled for 7 to 12 s, and 8,500 frames were lost between hosts. The cold start abandoned 185 moves, and hubs stayed at 100% of their CPU from then on.
After the power loss no wave through the root completed, the root counted 84 of 6,000 nodes and closed, and the founders' networks had not merged 100 s later. One cause was in the daemon, and `1f8a62a5` removed it: first joins ran waves through their skipped ancestors.

**A wrong guess.** That cold start was first blamed on the newest commits. In a control on 40 machines, with one run each, neither `9dca5f8` nor `bb8d914b` had settled after 25 s; they abandoned 52 and 4 moves.
Two minutes later `bb8d914b` took 21.9 s on the same machines. A real cold start at this size varies too much for single runs to rank commits.

**Choosing hosts helps little.** Stolen time was measured on the same machines twice, 20 s apart. One machine went from 1 to 40%, and another from 24 to 1%.

### The violations of `bb8d914b`

| Count | When | What |
|--:|---|---|
| 83 | 12 s after the return | A flow to a stable address has delivered nothing since. 82 had a route. 71 came from restarted or orphaned sources, 40 of them at the three largest hubs |
| 26 | 5 to 31 s after the return | Losses in a migration window. 16 of those paths cross a link of 4 to 29 Mbit/s whose queue overflowed |
| 3 | 12 s after the return | A flow to a locator from a restarted leaf of a large hub has delivered nothing since. Not traced |
| 3 | 50 s after the power loss; 40 s after the return | The walk to a small new network has no route |

The overflows are 33,000 flow packets in the 30 s after the return, two thirds of them with lags under 100 ms, so most are overloads and not stalls. Why routes put that much traffic on those links is not traced.

## `d11a6ee3` on fresh seeds

[The manual](../docs/performance.md#the-whole-mesh) has the figures of `d11a6ee3`. **The gain of seed 9101, for which the repairs were written, did not repeat.**

| | 9501 | 9502 |
|---|---|---|
| Violations | 3,354 | 2,612 |
| Before the power loss | 47, mostly of a cold start that abandoned over 100 moves | 85 unanswered mover probes, all with routes |
| The root | No replacement group got a slot in it, and a level-3 group of another valley founded a new network after 26 s | Closed after 45 s |
| Connected nodes that founded a network during the outage | 348 | 217 |
| Routers with seconds above 90% of their CPU; the longest, s | 124; 144 | 112; 137 |
| `lag_admissions`; late probe answers | 40,077; 3,409 | 109,367; 6,238 |

The hosts were slower than in the good rehearsal: the longest delay between them was 3 s instead of 0.6 s. About a fifth of the first seed's violations and two fifths of the second's are mover probes
along working routes, which late answers may explain. They do not explain the hundreds of networks. In seed 9502, the receive buffer of one relay overflowed, which ended that shard; whether its new
schedule of airtime contributed is not known. Neither run is traced further.

## Seed or build

Seed 9101 then ran on `d11a6ee3`, on the healthiest hosts of all these runs: 3% stolen time at the median and 27% at worst. It had one violation before the power loss. Then the root was lost,
371 connected nodes founded networks, and the mesh stalled as with the fresh seeds. So the cause is neither the seed nor the hosts.

| Run | [Compression](exports-across-slow-links.md) | Root | Networks 30 s after the return | At the end of the trace, 80 s after it |
|---|---|---|--:|--:|
| `2b438fd`, 9101 | No | Lost | 82 | 41 |
| `bb8d914b`, 9101 | No | Survived | 59 | 13 |
| `f0344968`, 9101 | An early form | Lost | Not counted | 452, after 75 s |
| `d11a6ee3`, 9101, 9501 and 9502 | Yes | Lost | 603, 587, 565 | 532, 478, 310 |

**`d11a6ee3` absorbs small networks far more slowly than `2b438fd`.** All four runs with the compression stalled, and neither without it, so it was reverted afterwards. That is no proof:
those four also lost the root, so a lost root together with another change since `2b438fd` fits as well.

Open question, which needs 40 machines: does the revert remove the stall?

## Where the time goes

`vento-lab time-table --between`, for `bb8d914b`. The limit of a merge is counted as in [the first series](peak-merge-table.md#the-limit). That of the two faults is not counted; a repair waits at least for the 9.5 s of an adjacency.

| 50% / 90% / last node, s | Merge of 1,200 | Healing of the partition | Power loss | Return |
|---|---|---|---|---|
| Nodes that got a new locator | 1,200 | 1,200 | 2,272 | 1,926 |
| Route to the other network (limit 0.19) | 0.17 / 0.21 / 0.67 | 0.43 / 0.61 / 2.3 | | |
| New locator installed | 0.74 / 0.77 / 0.89 | 1.6 / 1.6 / 1.8 | 23 / 25 / 68 | 11 / 68 / 71 |
| New locator preferred (limit 1.03) | 1.67 / 1.70 / 1.75 | 4.4 / 4.4 / 4.5 | 24 / 28 / 68 | 22 / 71 / 74 |
| Old locator removed | 7.6 / 7.6 / 7.9 | 10.9 / 10.9 / 11.1 | 24 / 43 / 66 | 17 / 39 / 74 |
| 100 first contacts: 50% / 99% / last | 1.0 / 1.6 / 1.8 | 2.6 / 5.8 / 5.9 | | |
| Most common cause of the last tenth to prefer | A busy hub | A wait on a link | A lossy link | One busy hub |
| Mean node until 90% prefer: computing, sending, netlink, stolen, waiting, % | 3.9, 0.7, 0.5, 0.8, 94 | 4.3, 0.7, 0.5, 1.3, 93 | 5.1, 0.8, 0.6, 1.2, 92 | 6.7, 1.2, 0.6, 2.7, 89 |
| The busiest node | 73, 8, 1, 0, 18 | 81, 15, 0, 0, 4 | 92, 5, 1, 0, 2 | 90, 9, 1, 0, 0 |
| The movers wait for: the first route and the decision, the grant, Attach, Announce, Confirm, Switch, % | 11, 22, 6, 19, 37, 6 | 10, 22, 2, 9, 55, 2 | | |

State files were in memory, so no node spent time on disk. The return's figures end with the run, 75 s after it.

## What stands in the way

The mean router waits for nine tenths of the time, and about a hundred do all the work. 95 routers spent seconds above 90% of their CPU, ten of them 60 to 108 s, and half of those ten have only 13 to 30 links.
From 20 s after the power loss to the end, the busier direction of each bridge carried 13 to 31 of its 32 kB/s as control traffic. Lookups and every wave through the root cross those routers and bridges.

## The revert was no cure

`ac72770d`, which lacks the compression, ran seed 9501 once on 40 machines. It lost the root too, and had 343 networks 75 s after the return. Of its 9,684 violations, 7,274 are mover probes along working routes;
one host stalled for 6 s. No address was duplicated, and the longest loop lasted 185 ms. Blaming the compression was a wrong guess. The next step is to force the loss of the root, and to bisect from `2b438fd` to `f0344968`.
