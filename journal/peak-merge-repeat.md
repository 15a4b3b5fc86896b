# The peak reference merge on real daemons, repeated

[The first series](peak-merge-table.md) left two of three cold starts unsettled, and no merge held every promise.

## Questions

1. Does the cold start of 3,700 real daemons settle, now that a wave waits only for the routes that it confirms? The simulator never showed that delay.
2. Which violations remain in a merge of a settled mesh, and what causes each?
3. Where does the time go after the later changes to moves, links and gateways?
4. If the merges are clean: does `three-valleys` hold with 6,000 daemons, and with delay and jitter between the machines? It needs 32 machines for the same load.

One 32-core host cannot answer them: 300 daemons with the lab take about 6 cores. The runs use 20 machines of 8 cores, because 16 reached a load of 94%.

## Real daemons

Each run had `--mover-probe-rate 200`, the link up 20 s after the flows begin, and 32 s more. Only `d2e812e` had `--unlimited-cold-start`. The commits ran on different machines and not alternately,
and stolen time differs much, so **the series finds faults and does not rank the commits.** No run had a duplicate address.

| Commit, seed | `d2e812e` 7401 | 7402 | `1ab314f` 7401 | 7404 | `3bfa22b` 7401 | 7405 | 7406 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Cold start, s | 12.5 | 15.4 | 9.6 | 3.8 | 10.1 | 11.3 | 23.0 |
| Last first route across the bridge, s (limit 0.13) | 0.76 | 0.74 | 0.32 | 0.23 | 0.39 | 0.90 | |
| Last mover prefers its locator, s (limit 0.52 to 0.57) | 2.77 | 3.13 | 1.42 | 1.25 | 1.94 | 2.61 | never |
| `main_reachable_s` | 0.76 | 0.74 | 14.3 | 23.3 | 0.39 | 0.90 | never |
| Last old locator removed, s | 9.8 | 12.7 | 18.3 | 8.8 | 6.5 | 8.0 | |
| 100 first contacts, s | 6.7 | 2.6 | 2.0 | 1.8 | 2.1 | 4.5 | |
| `cpu_busy_max_percent` | 100 | 35 | 21 | 27 | 79 | 64 | 72 |
| Violations | 21 | 1 | 113 | **0** | 37 | 17 | 951 |
| Most stolen share of a host's second, % | 49 | 68 | 66 | 80 | 71 | 73 | 89 |
| Longest delay between hosts, s | 0.10 | 0.12 | 0.70 | 0.57 | 0.40 | 0.43 | 6.9 |

Every cold start settled, which answers the first question. The last merges were not clean, so `three-valleys` did not run.

### The causes

| Seen in | Evidence | Cause | State |
|---|---|---|---|
| `d2e812e` 7401 | Six gateways and the largest hub at 99% for up to 24 s from the start of the flows; 60,906 socket drops; stable flows out for 27 s | Gateways searched for each home, and homes of a late gateway asked the others ([busy-gateways.md](busy-gateways.md)) | Gone with `b5716fa` |
| `1ab314f` 7401, and simulated | 63,000 route changes in 4 s, 11 s after the merge; routes dropped for over 1 s. 7404 has such a burst without a violation | Simulated dumps show the bridge's cost rising from 16 to 499 once it was measured. Each side then tried its stale, cheaper paths | Gone with `9dccc3d` and `63bbc76` |
| `1ab314f`, both | The village's gateway at 80 to 99% after the switch, with 2.5 to 4.2 Mbit/s of control on its link | Probably an update for each pair of correspondents | Gone with `2db9ec2` |
| `3bfa22b` 7401, 7405 | 5,200 and 3,300 `queue_overflow` events. The most are on transit links of 3.4 to 5.4 Mbit/s, many while the relay was not late | Walks of the recorded routes put a gateway's replies or requests on those links, in one direction only. Flows alone fill them to between 32 and 71%, and control takes up to a fifth more. The rest, probably echoes and bursts after host stalls, is not measured | **Open** |
| `3bfa22b` 7401 | A gateway with 605 homes at 99% for 14 s while the flows start | Its capacity for first contacts | Open |
| `3bfa22b` 7406 | Other guests took 45 to 96% of the largest hub's time throughout, and relays delayed frames by 1 to 6.8 s for over 20 s. The merge stayed in Confirm from 1.8 s on. Nodes lost their neighbors and founded networks, of which 9 remained | A starved host. Which member Confirm waited for is not traced | Open; no figure |

The lab now records each flow packet that a queue drops, with the time that the frame had waited for the relay. The single losses of `d2e812e` and of the first series had no such evidence.

Wrong guess: 15 to 60 kB/s on every link to a leaf seemed to follow from a host's stall of 0.5 s. It coincided with the rise of the bridge's cost, also in the simulator.
A simulated cut of 185 routers' links for 0.6 s cost 32,000 route changes, 2 kB/s to each leaf and no violation.

## Simulated

`d19d5ba` and `3bfa22b` ran side by side on a quiet machine, with `--threads 16` and `--duration-s 52`. Only the newer one has gateway sessions.

| Seeds 8201 to 8205 | `d19d5ba` | Median | `3bfa22b` | Median | Target |
|---|---|--:|---|--:|--:|
| `cold_start_s` | 24, 31, 29, 31, 33 | 31 | 3.6, 5.2, 5.9, 4.9, 3.8 | 4.9 | 12 |
| `main_reachable_s` | 0.48, 0.38, 0.39, 0.46, 0.66 | 0.46 | 0.29, 0.24, 0.29, 0.22, 0.28 | 0.28 | 0.3 |
| `main_settled_s` | 1.94, 1.96, 1.78, 1.98, 1.88 | 1.94 | 1.19, 1.17, 1.25, 1.03, 1.18 | **1.18** | 1.0 |
| Last old locator removed, s | 6.1, 4.7, 4.7, 5.9, 6.7 | 5.9 | 4.5, 3.7, 3.8, 3.9, 4.0 | 3.9 | 4 |
| 100 first contacts, s | 1.90, 2.06, 1.68, 1.99, 2.17 | 1.99 | 1.93, 2.09, 2.24, 2.06, 1.87 | **2.06** | 2 |
| Bridge, kB, with first contacts | 68, 78, 64, 69, 70 | 69 | 42, 45, 46, 40, 41 | 42 | |
| Lost round trips, first lookups included | 47, 102, 86, 122, 366 | 102 | 20, 428, 450, 277, 528 | 428 | |
| Violations; undelivered packets; loops | None | | None | | |

## Where the time goes in `3bfa22b`

The limit is counted as in [the first series](peak-merge-table.md#the-limit). Seed 8205 is the simulated median.

| 50% / 90% / last node, s | Limit | Simulated 8205 | Real 7401 | Real 7405 |
|---|--:|---|---|---|
| Route to the other network | 0.13 | 0.15 / 0.17 / 0.28 | 0.15 / 0.21 / 0.39 | 0.18 / 0.25 / 0.90 |
| New locator installed | | 0.58 / 0.61 / 0.69 | 0.81 / 0.87 / 1.11 | 0.81 / 0.84 / 1.42 |
| New locator preferred | 0.50 to 0.57 | 1.02 / 1.05 / 1.18 | 1.65 / 1.70 / 1.94 | 2.37 / 2.40 / 2.61 |
| Old locator removed | | 3.92 / 3.93 / 3.95 | 5.78 / 5.86 / 6.48 | 6.55 / 6.59 / 8.04 |
| First contacts: 50% / 99% / last | | 0.86 / 1.83 / 1.87 | 1.20 / 2.05 / 2.12 | 1.87 / 4.36 / 4.52 |
| Most common cause of the last tenth to prefer | | Busy hubs | Stolen time | Stolen time |

| Percent until 90% prefer: computing, sending, netlink, stolen, waiting | Simulated 8205 | Real 7401 | Real 7405 |
|---|---|---|---|
| Mean mover | 6.0, 0.9, 0.7, 0, 92.5 | 4.7, 0.9, 0.6, 1.9, 92.0 | 3.8, 0.8, 0.6, 1.1, 93.8 |
| Busiest node, a hub | 66, 11, 2, 0, 20 | 71, 12, 1, 0, 16 | 64, 8, 0, 23, 4 |

State files were in memory, so no node spent time on disk.

| The movers wait for, % of that time | Simulated 8205 | Real 7401 | Real 7405 |
|---|--:|--:|--:|
| The handshake and the first route | 10 | 6 | 5 |
| The coordinator's decision | 5 | 12 | 0 |
| The grant of a slot, with a new top level in both real runs | 25 | 20 | 14 |
| The mover's quorum | 5 | 5 | 11 |
| Announce and Confirm | 42 | 46 | 56 |
| Switch | 13 | 11 | 15 |

The simulated merge takes 2.4 times its limit, and the real ones 3.6 and 4.6 times. The shares agree, and half of the nodes have a route after 0.15 to 0.18 s in both. The real waves are slower because
they wait for the host with the most stolen time, and because real hubs are busier before the merge: the largest was at 38 and 62%, and no simulated node above 27%. It was at 23 to 30% with
`1ab314f`. Faster probes and the detours that host stalls set off probably explain that rise; it is not measured by itself.

## Sessions in the simulator

Each host runs `GatewaySessions` if the scenario has a gateway, so other scenarios keep their seeds. Gateways now show their load: in seed 7401 the busiest was at 93% while the flows started.

- It did not show the collapse of `d2e812e`, but it first ran with a later hierarchy, so that is no test of the model.
- It does not show the overflows of `3bfa22b` in its five seeds. Its flows are evenly spaced and its hosts never stall. The real runs' seeds were not simulated at that commit.
- `campaign --kind gateways` passed seeds 1 to 300, of which 11 were inconclusive. Seed 7500007 failed at `f83a773`: the only gateway returned with a new key, and five homes kept the dead session for 28 to 31 s. The kind
  therefore does not gate CI.

## The benchmark's peak cases, and BIRD

[performance.md](../docs/performance.md#the-peak-profile-on-one-host) has the figures. Three seeds at once saturated the host in four cases, so one at a time is needed for exact times. In the failed hub returns, leaves
removed an old locator while others had no route to the new one, and stable flows were out for over 12 s. `peak-loaded-merge` lost 7 packets in one seed.

BIRD needed 60 to 62 s for the `merge` case of 100 nodes, and sent 0.7 MB over the bridge; Vento needed 0.12 to 0.18 s. BFD with a timeout of 140 ms probably fails behind the table transfer
at 256 kbit/s. That is not traced and an operator would choose a longer timeout there, so the manual omits the figure.

## What stands in the way, and next

1. Routes to each gateway and back, so that its traffic leaves the slow links that the hierarchy selects. No real run at peak load is reliably clean without them.
2. Announce and the grant are two thirds of the simulated merge, while the mean mover waits for 92% of it.
3. Simulate seed 7406 with a region whose links delay frames by seconds. One such region in the destination should not stop the merge of 1,200 others.
4. Repeat the real series, and then rehearse `three-valleys`. Its faults last 70 s, so one run needs 6 minutes on 32 machines.
