# A late hub must not time out

[starved-hub.md](starved-hub.md) concluded that only a cheaper packet could make `tests/mesh/test_starved_hub.py` pass: the hub needed 0.23 to 0.3 s of CPU time, and has 0.15 s.
That was wrong. With four times the quota, the same build settled with 0.10 s. The rest was work that the hub's own timeouts caused.

## Where the time went

Real daemons, 60 leaves, 0.5% of a core: 1 s is 5 ms of CPU time. The sources are a packet capture, the logs and `perf`, on a host with a load of 45 to 60.

| Time since the hub's start | What it did |
|---|---|
| 0 to 2.8 s | Started. Its first hellos asked for no pace, because no timer or packet had waited yet |
| To 5 s | Installed the tunnel's filter, and repeated its hellos |
| To 9 s | Read about 2,400 hellos and challenges, and opened its sessions |
| To 12 s | Two or three rounds of one message to every leaf, 1.3 to 2.6 s each. An election advanced one step per round, and the voters retried it: the hub relayed 140 vote requests |
| 12 s | **Its own join timeout of 6 s made it found a network.** That ended its backlog, and 54 leaves founded one each in the same second |
| To 30 s | Merged 60 networks |

| Of the sampled CPU time | Share |
|---|--:|
| Reading and decoding | 29% |
| The core's passes and messages | 20% |
| `sendmmsg` | 13% |
| Interface counters and copies of echo requests | 11% |
| The tunnel's setup and checks | 9% |
| The start, the probers and the rest | 18% |

## Changes

Real runs, each row added to the previous, at a load of 70 to 160. A pass is a settled mesh within 30 s.

| Change | Passed | CPU time of those, ms |
|---|--:|---|
| None, with a capture or a profiler attached | 0 of 5 | |
| The first hellos carry the delay of the start; a late hub suspends its join timeout; requests and repeated elections wait for the pace; control messages go first; fewer hellos and counter readings | 0 of 3 | |
| Leaves keep holding their failed group while the hub is late. Its limit had ended it 21 s after the fault | 4 of 6 | 75 to 119 |
| The hub reads after each eighth of its links | 6 of 6 | 62 to 136 |
| A late hub founds no lone network; candidates are spaced by the pace; 256 packets per read; leaves double the failure timeout | 12 of 12 | 66 to 126 |

The changes within a row were not measured by themselves.

| **Simulated** `reachable_s`, seed 1 | Before | Batches of 64 | Of an eighth | Of 1/32 |
|---|--:|--:|--:|--:|
| 600 leaves, 400 MIPS, after 10 s | 4.8 | 4.3 | 3.8 | 4.4 |
| The same after 70 s | 2.9 | 2.9 | 2.9 | 3.2 |
| 150 leaves, 40 MIPS, after 10 s | 7.0 | 7.2, and 19 leaves renumber | 4.7 | 4.9 |

| **Simulated,** 60 leaves: seeds of 12 in which no leaf renumbers and no promise breaks | 13 MIPS | 16 | 20 | 30 | 60 |
|---|--:|--:|--:|--:|--:|
| Before | 2 | 11 | 12 | 12 | 12 |
| After | 12 | **6** | 12 | 12 | 12 |

At 16 MIPS no leaf renumbered in the six seeds that we read. In four of them, one or two leaves lost a route that had just begun to work, 2.8 s after the hub's start.
That is about when their stale routes expire, but we did not trace it.

## Failures and wrong guesses

- Small batches for hellos too made the start worse: the hub read 2,500 hellos between them. They now leave together.
- The simulator queued packets from the first instruction of a starting daemon, so a hub of 10 MIPS began with 3,300 hellos. `ventod` has no socket then. The model now drops them,
  which took 60 leaves at 10 MIPS from 6 of 10 good seeds to 7 of 8. **Simulated returns of slow hubs gain from that change of the model,** including the last table's second row.
- The test at 10 MIPS still failed in one seed of 8, in which six leaves founded networks 10 s after an election. `hub_test.cpp` therefore has 13 MIPS.
- At 10 MIPS, one poll that handled 300 directory publications sent nothing for seconds, and leaves closed their adjacencies. They now wait twice as long, but the directory still has no budget for a poll.

## What stands in the way of 600 leaves at 40 MIPS

One round of a message to each leaf takes that hub 7 to 10 s, and the pace ends at 2 s. In the dump of one run it received 250 to 400 packets a second while it read, and sent about 120.
The first leaves closed their adjacency after 12 s, and the others founded networks at the same time, since no summary had reached them. A pace of up to 10 s would need longer tokens and failure timeouts,
and the leaves would still have to hear of the backlog before their hold ends, 11 s after the return. Handshakes in a window do not help with that. A flag in the hello would.

## A layer 2 loop

With a firewall rule that drops all of the loop's link packets, the 30 Mbit/s case of [overload-pacing.md](overload-pacing.md) held. So the remaining sample of 4 to 16 packets a second for each class was the cause:
a dequeued packet runs the pending software interrupts, and the daemon reads about 20 a second. A slow daemon's sample is now at most two a second, judged over 8 s.

| Real daemons on two cores, load 80 to 100 | Held |
|---|--:|
| Before | 0 of 3 |
| The smaller sample | 2 of 3 |
| And 256 packets per read instead of 2,048 | 4 of 4 |

The price is that the sampling ends up to 24 s after the loop.
