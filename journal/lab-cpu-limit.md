# A router's CPU for real daemons

## Problem

The lab gave each daemon a server core. With 250 to 400 MIPS a hub is busy before anything happens, and that decides the merge
([peak-merge-table.md](peak-merge-table.md)). The hosts have no hardware counters, so instructions cannot be counted directly.

## Options

| Option | Why not |
|---|---|
| A cgroup quota, or SIGSTOP | The daemon runs at full speed until the quota is used, and then stops for the rest of the period. A pass of 0.5 ms takes 0 or 20 ms. Reasoned from [starved-hub.md](starved-hub.md), not run again |
| Sleep a fixed multiple of the CPU time | One factor does not fit, as the next table shows. A send's CPU time also includes the receiver's softirq, and a netlink call's the spinning on the lock that all namespaces share |
| A build that counts basic blocks | It could not run a released binary, and the lab would no longer be an independent check of the simulator's model. Not built |
| **Fixed costs for socket calls and signatures, and two rates for the remaining CPU time** | Chosen |

User instructions on MIPS per µs of CPU time outside socket calls on the host (AMD EPYC, load average 20 to 50 on 32 cores), version 0.3.0:

| Leaf, idle | Leaf, busy | Hub of 50, idle | Hub of 50, busy | Hub of 150, busy | Hub of 150, returning |
|--:|--:|--:|--:|--:|--:|
| 430 | 550 | 590 | 1,200 | 1,600 | 2,100 |

A short pass is mostly cache misses. A verification takes about 50 µs on the host and 4.84 million instructions on MIPS, which is 100,000 per µs,
so signatures need their own cost. libsodium is linked statically and cannot be preloaded. Its public functions are single jumps, so a breakpoint can count them.

## Calibration

A star of real daemons, in millions of instructions per second with system calls. "Busy" is 5 packets/s from each leaf to the next. The MIPS column is from
a Malta guest, less the idle guest's 1.1 million and the forwarding. Its kernel part is an estimate for 150 leaves. Single runs, all on a busy host.

| Case | MIPS | Cold for 100 µs | Cold for 400 µs | **The same, with sleeps of 1 ms** |
|---|--:|--:|--:|--:|
| Leaf, idle | 0.29 | 1.1 to 1.4 | 0.42 to 0.51 | 0.40 to 0.50 |
| Leaf, busy | 1.4 | 2.0 to 3.4 | 1.4 to 2.8 | 1.5 to 1.9 |
| Hub of 10, idle; busy | 1.1; 9.5 | 3.2; 14 | 1.2; 8.4 | 2.4; 8.4 |
| Hub of 50, idle; busy | 4.6; 42 | 9.8; 48 | 4.4; 44 | 5.7; 37 |
| Hub of 150, idle; busy | 15; 136 | 28; 207 | 16; 99 | 13; 89 |
| Hub of 10, 50, 150 returns after 10 s, millions in all | User space alone: 111, 213, 815 | 150, 474, 1,363 | 93, 313, 674 | 126, 318, 858 |

In the last two columns the host withheld 70% of the time from the busy hub of 150, which therefore worked in larger batches.

Wrong guesses:

- The rates fitted to unthrottled daemons (100 µs) would hold with the limit on. The library's own sleeps let the caches go cold again, so the same work takes longer.
- A late wakeup could simply count as stolen. With sleeps of 0.4 ms, saturated daemons in the first full-size run got 45 to 97% of their CPU. They may now make up
  for 20 ms of lateness while they have work, and sleep at least 1 ms. A packet can thus leave up to 1 ms early.

## Limits

- The rates were fitted to these same runs. Busy hubs are up to 35% too cheap, nearly idle daemons up to twice too expensive, and a return too cheap by an unknown share of kernel work.
- A tight loop that runs at the host's full speed is too cheap by up to three times (estimated).
- The netlink costs are estimates. Flash writes cost only the CPU time of a write to memory.
- The calibration used the router build of 0.3.0, with 1.55 million instructions per signature and 4.84 million per verification. `function_traps.cpp` has those of
  today's build, so it undercharges a `ventod` of 0.3.0. The key conversion in a key agreement is taken to cost as much as its X25519.
- The wait for a host core after a wakeup is not seen, so `stolen_s` is a lower bound.
