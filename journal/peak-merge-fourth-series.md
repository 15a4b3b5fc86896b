# The peak reference merge with the full Confirm and the route tree

`9dca5f8` (old, with the short Confirm) and `d3504cb6` (new) ran alternately on the same 20 machines of 8 cores, both with link-time optimization and the [relay's lag](relay-lag.md).
The method is that of [the third series](peak-merge-third-series.md), with fresh seeds. **Settling is no faster on real daemons. First contacts and Internet traffic improved in all three pairs.**

| Seed, commit | 9211 new | old | 9212 new | old | 9213 new | old |
|---|--:|--:|--:|--:|--:|--:|
| Cold start, s | 8.4 | over 30 | 4.7 | 4.6 | 9.7 | over 30 |
| `main_reachable_s` | 0.34 | 0.27 | 0.30 | 0.49 | 0.58 | 0.56 |
| `main_settled_s` | 3.53 | 1.38 | 1.64 | 1.82 | 2.31 | 3.21 |
| Last old locator removed, s | 6.6 | 16.1 | 4.5 | 4.9 | 5.6 | 5.9 |
| 100 first contacts, s | 1.86 | 1.98 | 1.47 | 2.12 | 1.97 | 2.69 |
| Control over the bridge, kB | 117 | 155 | 178 | 83 | 212 | 110 |
| Lost round trips to the Internet | 0 | 88 | 0 | 8,655 | 0 | 2,447 |
| Longest loop, ms | 6 | 33 | 20 | 2 | 54 | 301 |
| Violations | 0 | 1 | 0 | 0 | 0 | 0 |
| Mean stolen time of the worst host, % | 26 | 37 | 39 | 43 | 47 | 43 |
| `lag_admissions` | 16 | 439 | 2,278 | 1,123 | 11 | 49 |

The old commit was also slower than in the third series, where its cold starts and those of its predecessor took about 4 s in five of six runs. Seeds, machines and the relay all differ, and no run separates them.

Two pairs ran first, by mistake, with 5 ms of round trip and 4 ms of jitter added between the machines; a third was stopped. New and old settled after 1.97 and 3.04 s (9211, the new one after a late start of its shards),
and after 2.85 and 2.12 s (9212). That new run's cold start took over 30 s, and it had 500 violations while 10,113 frames were lost between hosts. The other three had none.

## Where the time goes in `d3504cb6`

| 50% / 90% / last node, s | Limit | 9211 | 9212 | 9213 |
|---|--:|---|---|---|
| Route to the other network | 0.13 to 0.14 | 0.16 / 0.19 / 0.34 | 0.16 / 0.18 / 0.30 | 0.17 / 0.21 / 0.58 |
| New locator installed | | 0.72 / 0.76 / 0.86 | 0.59 / 0.63 / 0.77 | 0.60 / 1.73 / 2.06 |
| New locator preferred | 0.53 to 0.59 | 2.18 / 2.22 / 3.53 | 1.42 / 1.45 / 1.64 | 1.31 / 2.09 / 2.31 |
| Old locator removed | | 6.1 / 6.1 / 6.6 | 4.0 / 4.1 / 4.5 | 5.0 / 5.3 / 5.6 |
| First contacts: 50% / 99% / last | | 1.20 / 1.82 / 1.86 | 0.91 / 1.47 / 1.47 | 1.09 / 1.89 / 1.97 |
| Most common causes of the last tenth to prefer | | A lossy link, a busy hub | Waits on links | Waits on links |

| Percent until 90% prefer: computing, sending, netlink, stolen, waiting | 9211 | 9212 | 9213 |
|---|---|---|---|
| Mean mover | 4.0, 0.7, 0.5, 1.0, 93.8 | 3.9, 0.7, 0.6, 1.3, 93.6 | 4.5, 0.8, 0.6, 0.9, 93.1 |
| Busiest node, a hub | 82, 11, 0, 0, 7 | 78, 11, 0, 0, 11 | 65, 16, 1, 0, 19 |

| The movers wait for, % of that time | 9211 | 9212 | 9213 |
|---|--:|--:|--:|
| The handshake and the first route | 5 | 7 | 5 |
| The coordinator's decision | 4 | 2 | 1 |
| The grant of a slot, with a new top level | 17 | 23 | 13 |
| Attach | 3 | 2 | 4 |
| Announce | 15 | 20 | 15 |
| Confirm | 51 | 38 | 19 |
| Switch | 6 | 7 | 43 |

State files were in memory, so no node spent time on disk.

## What stands in the way

The merge takes 3.1 to 6.0 times its limit. Announce now ends after 0.80 to 0.97 s, and the switch then waits another 0.4 to 1.1 s for Confirm, which needs the answer of each of the 2,500 nodes of the destination.
In all three runs one hub with 127 to 176 links was 81 to 93% busy, and one host lost a quarter to half of its time. The record cannot tell which of the two answered last.
