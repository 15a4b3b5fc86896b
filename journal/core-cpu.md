# CPU time of the protocol core

## Problem

The simulated cold start of 2,500 nodes took 46 s of CPU and 508 packets per node. Counters showed that 644,000 of its
971,000 gossip messages carried only routes, under three on average, and that nearly each caused a pass. Callgrind gave 29% of
the instructions to rebuilding and sorting the kernel table. The rest of the profile was flat, and mostly cache misses.

## Each change by itself

All figures are simulated. Other jobs changed the CPU time of one run by up to 3 times, so the table uses Cachegrind
(`--cache-sim=yes --LL=2097152,16,64`) on `vento-sim generate cold-start --nodes 400 --duration-s 5`.

| Change, cumulative | Instructions (millions) | Cache misses (millions) |
|---|--:|--:|
| Start (`1cf5abf`) | 3,796 | 18.9 |
| Route updates in 10 ms batches on a busy channel; acknowledgments wait up to 15 ms | 2,896 | 12.3 |
| Kernel table updated one child at a time | 2,628 | 10.1 |
| Flat maps in `RouteScope`, no copy of an unchanged route, reserved codec buffers | 2,597 | 9.4 |
| IPv6 prefixes compared as integers | 2,584 | 9.4 |
| New start, which also runs the directory (`0450e43`) | 4,829 | 11.6 |
| Flat maps per neighbor; summaries scanned for groups to restore only when one arrives | 4,824 | 11.1 |

The first four together, on 2,500 nodes, with both builds running at the same time (seeds 1 to 3, each column sorted):

| CPU before / after (s) | Packets per node | Peak memory (MB) | `cold_start_s` |
|--:|--:|--:|--:|
| 53.6 / 23.8 | 484 / 302 | 310 / 301 | 0.92 / 0.97 |
| 56.1 / 25.2 | 488 / 312 | 338 / 304 | 0.96 / 0.99 |
| 59.2 / 29.3 | 507 / 336 | 340 / 305 | 4.12 / 0.99 |

Only batching changes behavior: the fault campaign had 8 failures in 1,000 seeds before it and 9 after.
A hub with 600 leaves gained only 2% of its instructions; its whole run takes about 0.6 s.

## Batching variants

Packets per node, one seed each. One change of timing moves such a figure by 10% or more, so only large differences count.

| Variant | 1,000 nodes, `hubs` | 500 nodes, `rooftops` | `cold_start_s` of the latter |
|---|--:|--:|--:|
| No batching | 279 | 850 | 1.08 |
| 10 ms, acknowledgments after 5 ms | 233 | 681 | 1.41 |
| 10 ms, acknowledgments after 15 ms (chosen) | 201 | 518 | 1.06 |
| 20 ms and 25 ms | 186 | 456 | 2.02 |
| 50 ms and 60 ms | 215 | 482 | 1.33 |
| 10 ms and 15 ms from the second message on, summaries of hubs too | 256 | 792 | 2.33 |

## What failed

- Batching alone replaced up to a third of the saved packets by bare acknowledgments, which no longer found a message to share.
- A constant acknowledgment delay of 15 ms slowed the repair of a lost tail on a 50 ms round trip, and failed that test. The delay
  now uses only the slack of the minimum retransmission timeout.
- Batching waves and hubs' summaries gave 542 packets per node at 2,500 nodes instead of 365, and doubled the cold start: moves took longer.
- Sending worsened routes at once gave 436 instead of 365.
- Summaries as differences were not built: summaries are 8% of all packet payload.
- Skipping the pass after an input that changes nothing was not built: retirement reads every neighbor's path, not only the best.

## What remains

- Memory hardly fell: about 120 kB per simulated node at the peak, including the model kernel and the checker.
- No function has over 5% of the time. `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` saved 23% in one run of 2,500 nodes.
- The directory's Ed25519 verification was 33% of the instructions of the 400-node run, before it skipped repeated records.
- The protocol sets the rest. At 2,500 nodes, 104,000 of 161,000 wave requests are barriers in level-2 groups, and the
  kernels see 515,000 route writes and 298,000 removals.
