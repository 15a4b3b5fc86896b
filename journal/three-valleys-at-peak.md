# Three valleys at the evening peak

6,000 nodes merge, admit a crowd, are partitioned, and lose the power of 570 routers and of whole machines, with the peak profile.

## Questions

1. Which promises do real daemons break in this scenario, and why? It has never run with routers' CPUs, sectors and gateways.
2. Do delay and jitter between machines, and the loss of a whole machine, add causes of their own?

One 32-core host cannot answer them. 300 daemons with the lab take about 6 cores, so 6,000 need 120 on average and twice that at the peaks:
32 machines of 8 cores. The simulator advances 0.35 s per second on 8 threads at this size, and its hosts never stall.

## Further questions for one idle 32-core machine

3. Does the repair below remove the one-node networks at full size? The shared machine simulates 6,000 nodes too slowly to reach the repair.
4. How do 1,000 real homes with LANs share two gateways (`bench/run-gateways`)? Their daemons queue on global kernel locks, which stalls all other work on a host.

## Questions for the second real run

5. With gateway shortcuts, overflow groups and the repair below, which violations remain, and does the mesh recover within 125 s?
6. Is the peak reference merge now clean on real daemons, and what has it gained? Old and new run alternately on 20 of the same machines, while the others simulate five seeds.

## Question for 270 machines

7. Do the lab and the clean phases (merges, crowd, partition) hold with about six daemons on each one-core machine? Nearly every link is then a tunnel, and beyond 256 machines the first packet
   to a peer can wait for seconds. That spoiled [the only run on 1,000](three-valleys.md#1000-machines). 270 is the smallest number that shows it.

## Questions for the third real run

8. With the new repair of a valley without quorums, the new order of exports and the [relay's lag](relay-lag.md), which violations remain among 6,000 real daemons on 32 machines, with delay and jitter?
   If none do, a run on 1,000 machines is worth its cost.
9. What has the peak reference merge gained on real daemons? Old and new run alternately on 20 of the same machines, three times each.
10. What does the released daemon do on two fresh seeds? Each runs on 40 machines of its own. [The answers](three-valleys-after-repairs.md) have their own entry.
11. Both fresh seeds did far worse on `d11a6ee3` than seed 9101 on `bb8d914b`. Is that the seed or the build? Seed 9101 on `d11a6ee3` decides whether the last commits are reverted.

## Faults of the test bed

| Fault | Evidence | Change |
|---|---|---|
| The first bridge starts up, so the profile drew servers across it | 470 flow packets a second dropped at 256 kbit/s, before any event | Each valley has its own servers and gateways |
| With 1,000 hosts, a hub and its sectors counted as 30 hosts' share | 49 hosts without a node. A host without a tunnel prevents all clock correction | Such a hub counts as one share |

## 6,000 real daemons on 32 machines

The scenario is `generate three-valleys --load-profile peak --seed 9101`, with its events moved to 20 s (merge), 32 s (crowd), 45 s (cut), 110 s (healing), 125 s (power loss) and 195 s (return).
The 570 routers include the three largest hubs and three of the first valley's six gateways. One machine with 189 routers of the second valley lost its power for 60 s, from 142 s (151 s in the second run).
The round trip between machines was 5 ms, with 4 ms of jitter. The hosts' load was about 28% before the faults, and 94% at most.

| | `358f4f0`, until 240 s | `2b438fd`, until 330 s |
|---|--:|--:|
| Cold start, s | 15.7 | 16.9 |
| Violations before the power loss | 0 | 4 |
| Violations until 240 s; in all | 522 | 823; 1,181 |
| Duplicates; longest loop, ms | 0; 5 | 0; 22 |
| Join latency of the crowd, p99, s | 1.5 | 1.8 |
| Networks at the end | 73 | 1, 109 s after the last start |
| Nodes that renumbered | 4,268 | 6,000 |
| Most stolen share of a host's second, %; longest delay between hosts, s | 56; 0.35 | 61; 0.36 |

The four early violations are single packets to stable addresses, each of which met a full queue. Three were on a host that lost 40 to 70% of its time to other guests.

### The power loss

1. The valley's groups lose their quorums at every level. About 500 exports cross both bridges and keep changing. In the second run, control took 19 to 31 of a bridge's 32 kB/s for 110 s.
   Some 25 routers with 13 to 36 neighbors were at 100% of their CPU in the first run; a third of the simulated time went into recomputing kernel tables.
2. 26 s after the fault, 29 level-1 groups each found a network. Their Notify waves wait behind the exports, so every one of them switches only at its timeout of 15 s.
3. Meanwhile about 300 connected nodes, whose own groups have failed, find no working neighbor and found a network each. They use up the 128 admissions of every router, so later moves get provisional answers.
4. The networks merge in five generations, at 15 to 25 s each. The 570 routers and their 670 orphaned leaves return into that queue. Lookups fail for up to 104 s, although the locators are often routed.
5. In the second run the root's coordinator was one of those founders. It closed the root 3.6 s later as the smaller part of a split, so the other valleys renumbered too.

[exports-across-slow-links.md](exports-across-slow-links.md) has the options for the first two. Only 41 of the second run's violations precede the return of the 570 routers:

| Violations | Cause |
|--:|---|
| 414 | A returned hub with 241 links was at 100% of its CPU for 128 s, and its uplink ended their adjacency. The four overflow groups of its leaves had no route for 13 s |
| About 270 | First lookups of restarted or orphaned sources, mostly in small networks. Their flows to locators worked within 5 s, and to stable addresses 25 s later at the median and 96 s at most |
| 315 | One server restarted into a network of ten nodes that the mesh did not route. Its group's merge waited in Confirm for 64 s |

### The timer of a repair

A node waited 14 s for absorption, and a request counted as overdue 14 s after the *failure*. Its first order to move thus made it found a network at once, which ordered its neighbors.

| Simulated, 1,990 nodes without flows; one or two seeds | Connected nodes that found a network |
|---|--:|
| Before | 123 |
| A holder waits while a failed ancestor has a working child (wrong guess) | 102 |
| Nodes wait for absorption until the fault is 43 s old | 29 or more, 69 or more |
| The request counts from its first order | 15, 1 |
| Both of the last two | 0, 1 |

The chosen form counts from the first order, and doubles the nodes' wait to 16 s, which keeps its jitter. At 6,000 nodes without flows it lowered the violations from 2,209 to 16 (one seed), but the founders
only from 345 to 279, because no block has switched by then. With flows, 525 violations remained. **On real daemons it only delayed the founders by 8 s.**

### To reproduce it

Generate the scenario above, set every node and link `up`, and keep only the last two events, at 2 and 57 s, with a `duration_s` of 92 and no flows. `vento-sim run --seed 9101 --trace --threads 30` reaches the
stalled Notify waves in 2 min on an idle machine, and `--dump-at 52` shows the bridge's queue at node 1787. With `--island-sizes 850,700,340 --crowd-size 100 --seed 4` and only the power loss, one thread suffices, but the bridges keep up.

## 1,620 real daemons on 270 machines

`2b438fd` ran `--island-sizes 680,540,320 --crowd-size 80 --seed 9401` with the same schedule until 145 s, without a power loss or added delay, and with `--mover-probe-rate 50`. The five hosts of the
largest hubs had 4 cores, the next ten 2, and the other 255 one core and 3 to 6 daemons. It ran once.

| Measure | Result |
|---|--:|
| Shards that finished; frames lost between hosts; late probe answers | 270; 0; 0 |
| Cold start; the second merge until reachable and until settled, s | 7.4; 0.49 and 1.37 |
| Its first contacts; its last old locator removed; joins of the crowd, p99, s | 8.0; 12.3; 2.9 |
| Duplicates; loops | 0; 0 |
| Violations, all of `traffic_continuity` | 28 |
| A host's load and its stolen time, as means of 125 s: the median and the worst, % | 17 and 53; 6 and 66 |
| Longest delay between hosts; clock uncertainty, s | 0.87; 0.007 |

The lab works at this density, and no tunnel delayed a frame for seconds. All 28 flows cross one link of 12 Mbit/s, whose sender ran on the host with 65% stolen time. Its queue dropped 1,924 packets,
of which 1,030 had waited over 10 ms for the relay: after each stall, the frames enter the 16 KiB queue together. Among 1,000 such machines several will be that slow, so **that run cannot be clean with
this relay,** whatever the daemon does. [Flow packets now carry their lag](relay-lag.md).

## The steps of a run on many machines

| Step | Measured |
|---|---|
| Copy `bin` and `libexec` of a release build, and raise the neighbor tables' limits | 13 MB |
| Start all shards with one `--start-time` | 185 nodes are set up within 6 s |
| For a machine's power loss, choose one without a bridge or a node of an event. Its new shard replays all past events at once | |
| Shrink each record on its host: sum the `control` lines of fast links per 20 s, drop the `cpu` lines of idle daemons except around the merge, store the flow counts as sorted columns of differences, and compress with xz | 51 MB for 275 s and 103 MB for 365 s, nearly all route changes; 1.2 MB of it is flow counts |
| `vento-check --all-violations` | 93 s and 1.5 GB; 193 s and 2.6 GB |

1,000 real homes with LANs gave no figure on one 32-core machine: 90% of its time was in the kernel, at a load of 900.
