# The simulated peak reference merge

The baseline is the protocol of 0.3.0 with the peak profile in the test bed, commit `d62a22a`. All figures here are simulated; [cpu-model.md](cpu-model.md) says how far to trust them,
and [peak-merge-table.md](peak-merge-table.md) has real daemons.

```sh
vento-sim generate merge --load-profile peak --duration-s 60 --seed N --output merge.json
vento-sim run merge.json --seed N --record merge.jsonl
vento-lab time-table merge.jsonl --scenario merge.json
```

## The baseline

2,500 + 1,200 nodes and about 2,700 flows. The run ends 40 s after the merge, and "no" means not by then.

| Seed | 1 | 2 | 3 | 4 | 5 | Median |
|---|--:|--:|--:|--:|--:|--:|
| `main_reachable_s` | 1.28 | 0.75 | 0.70 | 5.42 | 0.58 | 0.75 |
| `main_settled_s` | 4.44 | 4.15 | 4.16 | 5.42 | 5.03 | 4.44 |
| 100 first contacts, s | no | 38.9 | 16.5 | 15.1 | 15.2 | 16.5 |
| `cpu_busy_max_percent` | 42 | 100 | 100 | 100 | 100 | 100 |
| `internet_outage_p99_s` | 3.0 | 4.0 | 13.5 | 4.5 | 6.7 | 4.5 |
| Lost round trips of about 345,000 | 3,451 | 25,519 | 31,431 | 32,751 | 35,827 | 31,431 |
| Bridge, kB | 90 | 98 | 103 | 114 | 123 | 103 |
| `max_loop_s` | 0.02 | 0.42 | 0.10 | 1.22 | 0.01 | 0.10 |
| `cold_start_s` | 20 | 34 | 28 | 43 | 20 | 28 |
| Violations | 0 | 1 | 0 | 5 | 0 | |

**The limit** is 0.13 s until reachable, and 0.49 to 0.56 s until settled (seeds 2 and 5). It counts 3 crossings of the bridge at 30 ms and one flood, and 7 crossings and 8 floods. A flood takes
35 to 43 ms: for each hop on the fastest path to the farthest node, the delay, the airtime of one short frame, and the kernel's instructions to send and receive it. The medians are 6 and 8 times the limit.

| Phase: 50% / 90% / last node, s | Seed 1 | Seed 2 | Seed 3 | Seed 4 | Seed 5 |
|---|---|---|---|---|---|
| Route to the other network | 0.23 / 0.27 / 1.28 | 0.20 / 0.24 / 0.75 | 0.21 / 0.25 / 0.70 | 0.23 / 0.27 / 1.76 | 0.21 / 0.29 / 0.58 |
| New locator installed | 0.85 / 0.89 / 1.49 | 0.56 / 0.68 / 0.89 | 1.94 / 1.97 / 2.20 | 1.22 / 1.25 / 1.65 | 1.37 / 1.41 / 1.55 |
| New locator preferred | 1.97 / 2.01 / 4.44 | 1.73 / 1.82 / 4.15 | 2.53 / 2.55 / 4.16 | 3.15 / 3.19 / 5.28 | 2.79 / 2.82 / 5.03 |
| Old locator removed | 31.3 / 31.3 / 31.5 | 30.6 / 30.6 / 30.9 | 31.7 / 31.7 / 32.4 | 32.8 / 32.8 / 33.2 | 32.5 / 32.5 / 33.4 |

| Seed 5, percent of the 2.82 s until 90% prefer it | Computing | Sending | Netlink | Waiting |
|---|--:|--:|--:|--:|
| Mean mover | 3.8 | 0.7 | 0.1 | 95.4 |
| Hub with 114 neighbors | 55.6 | 12.5 | 0.8 | 31.0 |
| Busiest gateway | 95.4 | 3.2 | 1.4 | 0 |
| That gateway before the merge | 95.0 | 3.6 | 1.5 | 0 |

The model has no disk time. The movers waited for Confirm (31% of that time), Announce (20%), the grant (21%), and the destination's new top level (11%).

- **The tail is CPU time.** The last route of seed 5 took 358 ms over a hop of 4 ms, from a hub at 100%. The last mover waited 1.6 s at a gateway at 99%, and 0.6 s more behind it.
- **A gateway is saturated before anything happens** in four seeds; in the three that were read, the busiest node was a gateway with 3 to 12 neighbors. Signatures are most of a gateway's cost, and homes take the nearest
  one, so some have far more than the mean of 250. That, and not the merge, probably explains most of the lost round trips.
- **Half of the nodes have a route after 0.2 s,** within twice the limit. Everything after that waits for waves that need the slowest node.

## After the redesign of links, hubs, routing, moves and lookups

The baseline and `f3fc6d1` ran alternately on a quiet machine, with `--threads 16`. Threads order simultaneous actions differently, so the baseline's figures are new draws. Signatures cost
a third in the new build, as on the router.

| Seeds 1 to 5 | Baseline | Median | `f3fc6d1` | Median |
|---|---|--:|---|--:|
| `main_reachable_s` (limit 0.13) | 7.90, 1.16, 0.53, 2.12, 0.76 | 1.16 | 0.66, 0.42, 0.37, 0.64, 0.38 | 0.42 |
| `main_settled_s` (limit about 0.5) | 7.90, 4.80, 5.34, 5.32, 4.72 | 5.32 | 1.84, 1.61, 1.88, 1.81, 1.71 | 1.81 |
| 100 first contacts, s | 38.9, 8.8, 8.3, 11.5, 19.5 | 11.5 | 1.6, 2.0, 2.0, 2.2, 2.1 | 2.0 |
| Last old locator removed, s | 30.9, 32.2, 33.3, 33.0, 32.1 | 32.2 | 7.0, 5.6, 5.9, 7.6, 9.3 | 7.0 |
| `cpu_busy_max_percent` | 40, 100, 100, 100, 100 | 100 | 32, 24, 23, 22, 23 | 23 |
| `internet_outage_p99_s` | 1.0, 4.5, 6.7, 6.0, 7.9 | 6.0 | 0, 0, 0, 0, 0 | 0 |
| Lost round trips, first lookups included | 3,774, 22,513, 27,834, 36,916, 46,988 | 27,834 | 89, 44, 62, 110, 44 | 62 |
| Bridge, kB | 122, 126, 121, 112, 113 | 121 | 73, 59, 67, 69, 67 | 67 |
| `max_loop_s` | 0.53, 1.16, 0.02, 0.39, 0.02 | 0.39 | 0, 0, 0, 0, 0 | 0 |
| `cold_start_s` | 30, 27, 28, 25, 19 | 27 | 24, 30, 21, 19, 19 | 21 |
| Violations | 1,734, 3, 0, 0, 0 | | 0, 0, 0, 0, 0 | |

| Phase in `f3fc6d1`: 50% / 90% / last node, s | Seed 1 | Seed 2 | Seed 3 | Seed 4 | Seed 5 |
|---|---|---|---|---|---|
| Route to the other network | 0.22 / 0.27 / 0.66 | 0.20 / 0.23 / 0.42 | 0.20 / 0.23 / 0.37 | 0.23 / 0.27 / 0.64 | 0.21 / 0.28 / 0.38 |
| New locator installed | 0.56 / 0.62 / 1.38 | 0.42 / 0.50 / 1.04 | 0.67 / 0.70 / 0.81 | 0.66 / 0.68 / 0.87 | 0.45 / 0.48 / 1.04 |
| New locator preferred | 1.64 / 1.66 / 1.84 | 1.55 / 1.57 / 1.61 | 1.71 / 1.73 / 1.88 | 1.66 / 1.68 / 1.81 | 1.50 / 1.52 / 1.71 |

| Seed 5, percent of the 1.52 s until 90% prefer it | Computing | Sending | Netlink | Waiting |
|---|--:|--:|--:|--:|
| Mean mover | 5.8 | 0.6 | 0.4 | 93.1 |
| Hub with 114 neighbors | 64.4 | 9.7 | 3.3 | 22.5 |
| Busiest node before the merge, a hub with 134 | 17.1 | 5.5 | 0 | 77.3 |

Both medians are now 3 to 4 times the limit. **What stands in the way is the CPU time of one hub in Announce,** which takes 58% of the merge in seed 5. 90% of the movers had their locator after 0.48 s.
The hub with 114 neighbors got its own 221 ms after its neighbor, and its last leaf 451 ms later, with the hub at 99%. All others wait for that wave. The hub computes seven times as long as it sends,
so the next step is a profile of its polls during Announce. The cold start has hardly improved.
Real daemons did worse than this table in two of three runs, whose cold start had not finished: see [peak-merge-table.md](peak-merge-table.md#real-and-simulated).

## The simulator's own speed

With 16 threads and `--duration-s 60`, the five runs took 57, 72, 42, 44 and 38 s, and those of the baseline 66, 68, 52, 56 and 37 s. The aim was 60 s. Two runs shared a machine of 32 virtual CPUs,
except the baseline's last, and during the first two seeds they waited 5% of the time for its host. Writing the record raised 38 s to 58 s.

One thread took 540 to 910 CPU seconds for these runs, on a busy host. In a profile of 900 nodes, 77% was the protocol core and its libraries, and no function had more than 5%. The two largest
only touch the first cache line of an event or a node, so the cost is mostly memory latency.

Threads run shards in windows of 1 ms. To see what limits them, a temporary patch timed every task of a 3,700-node run on one thread, with a cold start of 48 s and 60 s after it:

| CPU seconds | All | Tasks | Longest task of each window | Tasks on 16 threads, at best | Checker | Between windows |
|---|--:|--:|--:|--:|--:|--:|
| | 845 | 815 | 43 | 62 | 19 | 9, and 20 for flows and probes |

So the shards are even enough for 16 threads, although a hub and its sectors share one. The checker runs beside them. Under load, flows send at multiples of 4 ms, since each instant of the main queue ends a window.
More speed has to come from a cheaper core and a shorter cold start, which was three quarters of the time.
