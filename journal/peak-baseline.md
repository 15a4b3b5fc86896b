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

## The simulator's own speed

One thread took 540 to 910 CPU seconds for these runs, on a busy host. In a profile of 900 nodes, 77% was the protocol core and its libraries, and no function had more than 5%. The two largest
only touch the first cache line of an event or a node, so the cost is mostly memory latency.

Threads run shards in windows of 1 ms. To see what limits them, a temporary patch timed every task of a 3,700-node run on one thread, with a cold start of 48 s and 60 s after it:

| CPU seconds | All | Tasks | Longest task of each window | Tasks on 16 threads, at best | Checker | Between windows |
|---|--:|--:|--:|--:|--:|--:|
| | 845 | 815 | 43 | 62 | 19 | 9, and 20 for flows and probes |

So the shards are even enough for 16 threads, although a hub and its sectors share one. The checker runs beside them. Under load, flows send at multiples of 4 ms, since each instant of the main queue ends a window.
More speed has to come from a cheaper core and a shorter cold start, which was three quarters of the time.
