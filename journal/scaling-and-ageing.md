# Scaling and ageing

Everything here is **simulated**. The first two sections are from commit `61a11a1`, with default group sizes and leases and with the checker on. Later protocol
changes are not included. Each run used one core of a shared, overloaded AMD EPYC host, with
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. The model has no CPU time, and only the bridge has a rate, delay or loss, so real
daemons are slower.

## Does the cost of a merge depend on size?

Islands with two thirds and one third of the nodes meet over a bridge with 256 kbit/s, 25 ms and 5% loss, under 20 flows.

```sh
vento-sim generate merge --island-sizes 4000,2000 --duration-s 10 --seed 1 --output merge.json
vento-sim run merge.json --seed 1 --report merge-6000-1.json
bench/plot scaling merge-*-*.json --output docs/images/scaling.png
```

| Nodes | 600 | 6,000 | 18,000 | 60,000 |
|---|--:|--:|--:|--:|
| Seeds | 1-3 | 1-3 | 1 | 1 |
| `reachable_s` | 0.09-0.11 | 0.09-0.17 | 0.12 | 0.11 |
| `settled_s` | 0.37-0.39 | 0.39-0.47 | 0.49 | 0.34 |
| Control bytes over the bridge | 5,991-6,246 | 6,279-7,712 | 7,596 | 5,810 |
| Packets per node, merge | 44-50 | 40-47 | 48 | 37 |
| `cold_start_s` | 0.90-1.22 | 1.13-4.08 | 1.85 | 8.48 |
| Packets per node, cold start | 143-165 | 304-417 | 404 | 657 |
| Routes per node, mean | 56-62 | 75-76 | 84 | 96 |
| Routes per node, maximum | 117-172 | 531-599 | 1,031 | 1,271 |
| Mean stretch | 1.07-1.08 | 1.23-1.37 | 1.43 | 1.64 |
| Connectivity identities | 16-29 | 230-283 | 654 | 2,271 |
| Of those, redundant at the end | 0 | 0-1 | 0 | 3 |
| CPU time of the run (s) | 2-3 | 75-88 | 418 | 1,969 |
| Peak memory (MB) | 63 | 813 | 2,352 | 7,895 |

In every run the smaller island moved as a block, no flow lost a packet, and no promise was violated. The runs end 5 s after
link-up, too early for the end conditions and for any coalescing afterwards.

The time, the bridge bytes and the packets per node of a merge are flat over a hundredfold range. Stretch is not: it passes 1.25
at about 6,000 nodes.

## Does anything grow with age?

```sh
vento-sim age --nodes 600 --output ageing-600.csv
vento-sim age --nodes 6000 --days 180 --output ageing-6000.csv
bench/plot ageing ageing-600.csv --output docs/images/ageing-600.png
```

Both have 40 joins and 40 departures a day, and a split and a merge every 15 days. **Two years of 6,000 nodes were not run**: at
24 s of CPU per day they would take about five hours. That run was stopped after day 89, so it has no final report.
The 600 nodes had all 730 days, and ten times the churn per node, in 21 minutes.

| Mean / maximum over the days | 600 nodes, days 31-365 | Days 366-730 | 6,000 nodes, days 1-29 | Days 30-89 |
|---|--:|--:|--:|--:|
| Levels in use | 3.0 / 3 | 3.0 / 3 | 3.0 / 3 | 3.8 / 4 |
| Level-1 groups | 22 / 28 | 23 / 29 | 151 / 156 | 163 / 165 |
| Routes per node | 44 / 56 | 43 / 53 | 69 / 72 | 65 / 69 |
| Connectivity identities | 17 / 37 | 15 / 49 | 208 / 287 | 151 / 182 |
| Slots leased to departed holders | 357 / 617 | 364 / 638 | 501 / 750 | 594 / 786 |
| Heap per node (KiB) | 165 / 178 | 153 / 166 | 102 / 107 | 132 / 136 |
| Violations | 0 | 0 | 0 | 0 |

- At 600 nodes every series levels off. The mesh keeps a third level, although its level-1 groups would fit in two.
- At 6,000 nodes the heap rose at each of the first three splits and not at the next two. Five splits are too few to show a bound.
- The heap includes the simulator's pending events, whose number falls, so this series cannot show a small leak.
- The many slots of departed holders come from time compression: a lease lasts 13 simulated days.
- `group_connectivity` is *inconclusive* at 600 nodes: once, a node left a level-2 group 0.12 s after a fault and disconnected it.
- In 992 of that run's 3,259 group splits the larger part renumbered too. The report does not separate single departures from
  cuts of a whole region. The longest split repair took 17.4 s.

## Running all two years

The profile was flat: about 25 µs per packet, with no function above 4%. An ordinary day took 4 s and one split over 160 s, so
removing more idle time could not help. The figures are single runs on a busy host.

| Change | Effect |
|---|---|
| Shards in windows of one link latency, with 2 ms links (kept) | An ordinary day takes 2.1 s on 4 threads |
| Events 25 ms apart instead of 250 ms (kept) | No fewer packets, against the guess. It leaves room for 31 s of rest, so convergence is checked daily |
| Splits into two parts (kept) | The former cut left 729 components. A split now takes 2 to 9 million packets |
| jemalloc (kept) with a profile-guided build | 1.3 to 1.6 s a day |
| Profile-guided and link-time optimization alone | 8% less CPU time; profiles were dropped |
| A private heap for each host, against TLB misses | 13% less CPU time and twice the memory; dropped |
| Each signature is verified once for all nodes (kept) | Verification was 24% of the instructions. The gain in time was not measured |

| Run | Threads | Wall / CPU time, min | Packets, millions | Violations |
|---|--:|--:|--:|---|
| First | 4 | 47 / 161 | 314 | 333 of `group_connectivity`, 50 of `traffic_continuity` |
| At `f6f7098` | 8 | 36 / 238 | 400 | 5 of `group_connectivity` |

The first run found a forwarding loop between aggregated routes, and movers without a route back to their old network. Both runs
level off; [performance.md](../docs/performance.md) has the second. Stretch was measured only at their ends, as 1.60 and 1.70,
so it is unknown whether it levels off too.

## The cost of fragmenting splits

The guess was that they cost many times more than splits into two parts. At 6,000 nodes, four of them took 6 to 10 million packets
each, against a mean of 4.5 million. The host was too busy for wall times, so each task was timed with its thread's CPU clock.
A window on N idle cores takes at least its longest task, and at least the sum of its tasks over N. One run gave:

| Seconds | CPU time | Of that, checker and trace | Serial | Lower bound, 8 cores | 16 cores |
|---|--:|--:|--:|--:|--:|
| An ordinary day | 3.6 | 0.04 | 0.2 | 0.8 | 0.7 |
| A day with a fragmenting split | 200 | 5 | 5 | 31 | 20 |

That is at least 34 minutes for two years on 8 cores, and 24 on 16. The protocol core has over 90% of the CPU time. Most of the serial
time was in actions of the main queue, so the mover probes and the daily route counts now run on all threads. That gain was not measured.

## Why stretch ends at 1.7

It was compared with 1.22-1.29 in new meshes of 6,000 nodes, but those are two smaller islands with one bridge. The ageing graph has
1.36-1.50 before its first split (5 seeds), and 1.50-1.78 in the days after it (6 runs). A likely cause of that step is that a split
and its merge form groups along the few links that work at that moment.

An offline model routed 600 pairs through the groups of one state dump after a split, and then again without the upper levels:

| Levels that routing uses | Stretch | Mean hops in each level, top first |
|---|--:|---|
| All four (the checker measured 1.63) | 1.61 | 1.0, 2.2, 4.9, 2.4 |
| Three: one route to each of the 10 level-2 groups | 1.50 | 2.8, 4.7, 2.4 |
| Two: one route to each of the 151 level-1 groups | 1.10 | 4.8, 2.5 |

Shortest paths average 6.6 hops. A packet enters a level-2 group at the nearest member and may not leave it again. The group
lacks most shortcuts of the graph, so crossing it takes as long as crossing the whole mesh. There is therefore no small fix:

- Without the fourth level, which a merge adds in order to move a block, stretch falls by only 0.1.
- Routes to the children of sibling groups could remove most of the rest, for about three times the routes. Not built.

At 600 nodes stretch levels off. Each row is one run of `vento-sim age --nodes 600 --joins-per-day 4`, and both held every promise:

| Mean / maximum over the days | 1 | 1-182 | 183-365 | 366-547 | 548-730 |
|---|--:|--:|--:|--:|--:|
| Splits into two parts, seed 1 | 1.11 | 1.16 / 1.39 | 1.17 / 1.35 | 1.24 / 1.42 | 1.17 / 1.25 |
| `--fragmenting-splits`, seed 2 | 1.09 | 1.28 / 1.67 | 1.28 / 1.55 | 1.30 / 1.52 | 1.27 / 1.52 |

## Searching for violations with short runs

The runs had 400 to 3,000 nodes and both kinds of splits, most of them one every 1 to 10 days.

| Code | Finished runs | Violations |
|---|--:|---|
| Before the census (`ab10cee`) | 16 | 16, counting unfinished runs: only a detour connected a group |
| With the census (`1b59b88`) | 5 | 1 of the same kind. A node outside the group that got the requests of two parts in one poll united them |
| From `83fb807` to `986588a` | 58 | None in 13,596 group splits; 4 inconclusive checks. The longest repair took 17.5 s |

The last row has 328 million packets, fewer than one run of two years at 6,000 nodes, so it does not exclude rarer failures.
`--trace-directory` keeps the traces of a violating day, so such a failure needs no second run to be seen.
