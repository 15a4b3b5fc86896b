# A late daemon gets less work

[starved-hub.md](starved-hub.md) found that a hub's delay feeds itself. With CPU time in the simulator, the packets of a hub with 600 leaves could be counted by type.

## The returning hub (simulated, seed 1)

| First 3 s after a power loss of 10 s, 400 MIPS | Hellos received | Challenges received | Padded packets | Compact packets |
|---|--:|--:|--:|--:|
| Before | 19,090 | 4,566 | 954 | 2,018 |
| With pacing | 907 | 712 | 0 | 0 |

Retries of messages, the first suspect, were a small part. These were the causes:

| Cause | Change |
|---|---|
| After carrier-up, each leaf sent a hello every 20 ms, and the hub did so on 600 interfaces in every poll | The hub advertises an interval. Hellos share the limit of 64 packets in a poll |
| An iteration read 2,048 packets and sent 64 | No reading while packets of an earlier poll are unsent |
| The handshake's round trip included the wait in the hub's socket, and a wait of over 1 s was ignored. The links then counted as slow | Arrival times everywhere, and no congestion sample while an end is late |
| Both ends measured the rate of every link at once | No trial while an end is late, or on an idle stub link |
| Tokens expired before the hub answered, so it opened sessions that the leaf no longer knew | Both tokens last longer while the hub is late |

Reading only 64 packets in an iteration was considered and not built. It answers each queued retry separately, and runs timers whose acknowledgments
are still in the socket. Admitting only a few neighbors at a time was not built either: the interval already spreads them.

One wrong guess: a peer doubled the interval for as long as it heard nothing. A hub that had caught up is silent too, so one lost packet
waited 2 s. Only handshakes double now.

Postponing the trials does not slow a cold start. With and without it, 1,000 simulated nodes took 2.8, 2.7 and 3.1 s, and 2.8, 2.4 and 3.0 s.

The next table includes the changes above the link layer, and lower costs of a packet in the model, so it does not show the gain of pacing by itself.

| Leaves, outage, MIPS | 0.3.0: reachable after | Now |
|---|---|---|
| 150, 10 s, 400 | 2.0 s | 1.3 s |
| 150, 70 s, 400 | 6.1 s | 0.9 s |
| 150, 10 s, 40 | Never | 27 s, with 20 violations |
| 600, 10 s, 400 | | 12.2 s, with 20 violations |
| 600, 70 s, 400 | | 5.6 s |
| 600, 10 s, 40 | | Not within 60 s (an earlier build) |

**The targets of 3 s and 30 s are missed.** In a run at 400 MIPS the hub computed for three quarters of the time and once for 3 s without sending, so the passes are the limit.
At 40 MIPS it first has to read the 4,096 hellos that arrive while it starts, and 600 idle leaves then take an estimated half of that CPU.
`tests/mesh/test_starved_hub.py` still fails: its hub handled 7,000 packets with its 0.15 s, of which 70% was in the kernel.

## A layer 2 loop

| Option | Result |
|---|---|
| A socket for each interface | Not built: the kernel visits all sockets of the port for each multicast packet |
| A socket for hellos | Not built: the clean links would lose their hellos, which raises their cost |
| **A socket filter that samples the flooded interface** | Kept |

Three faults of the first version showed only with a slow daemon. It raised the ratio in steps of four, each behind a full socket. It took unread packets for the end of
the flood. And the frame sampler's filter passed multicast, so the daemon read the loop a second time.

Real daemons on two cores, with 4% of a core for the router, for 30 s:

| Loop | 0.3.0 | Now |
|---|---|---|
| 8 Mbit/s | Held; 21,000 packets dropped at the socket | Held; none dropped |
| 16 Mbit/s | Held in 2 of 2; 330,000 and 360,000 dropped | Held in 3 of 4; none dropped. The fourth lost adjacencies but no packet |
| 30 Mbit/s | Failed; 1,070,000 dropped | Failed in 3 of 3, and earlier builds held in 1 of 9; at most 10,500 dropped, except under a profiler |

**At 30 Mbit/s the test still fails.** There, 92% of the daemon's CPU time is the software interrupts of the test's own bridge, and it completed 54 iterations in 25 s.
Version 0.3.0 also fails if a firewall drops all of the loop's link packets, so the socket is not the limit. A daemon that is that late should still postpone its MTU probes,
which took over a quarter of its system calls.

### A second attempt

Sampling `/proc/PID/syscall` showed the daemon runnable or in `recvmmsg` for over 7 s, without a send. One dispatch may read 2,048 packets, which takes that long with so little CPU time.

| 30 Mbit/s on two cores of a busy host | Held | Dropped at the socket in the failed runs |
|---|--:|--:|
| Unchanged | 0 of 2 | 0 |
| Reading ends after 0.5 s, and a flood that is read 1 s late is sampled whatever its rate | 2 of 3 | 93,000 |
| The same, and a late daemon raises the ratio after 64 packets | 0 of 4 | 21,000 to 1,790,000 |

Neither is kept. The drops suggest that the filter was off for most of those runs, and four at once may have loaded the host more than three. The next step is to log the ratio, and to try the time limit alone.

### A third attempt

A profile showed 99% of the daemon's time in `recvmmsg`: each dequeued packet ran the pending software interrupts of the test's bridge. A log of the reads showed 2 to 15 packets in a bad second.
The limiter needed 256 packets for a decision, and then let up to 256 a second pass. A daemon that reads late now decides after 64 and then 16, and its sample is a quarter of what it reads.

| 30 Mbit/s, on a host with a load of 50 to 150 | Held | Transit replies of 600 in the failed runs |
|---|--:|---|
| Before, on two cores that other programs used too | 0 of 1 | 171 |
| Before, on all cores | 1 of 1 | |
| After, on two such cores | 1 of 6 | 189 to 519 |
| Before, on two cores, at a load of 20 to 40 | 0 of 2 | 338, 463 |
| After, likewise | 2 of 4 | 519, 533 |

**It still fails.** The daemon got 1 to 3% of a core in the first five failed runs, and 4% in the one that held. There the filter held throughout, and the clean links' own 12 packets a second were about all that it could read.
The next step is to drop the loop's packets before the daemon reads any, with a limit for each interface in nftables, and to measure on two idle cores.

## The slowest hops of a wave

In two merges of 3,700 real daemons, six of the seven hops of over 100 ms that we looked at led to a leaf on a sector of 13 to 20 stations, and three of them left one hub.
A sector shares one capacity estimate, which six long round trips of any leaf divide by eight, and the round trips of a late hub include its own delay.
Those no longer count. **This cause is inferred:** the records have no pacing rates, and in a simulated merge of 800 nodes no message waited for a sector's pacer.
