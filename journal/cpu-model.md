# CPU time in the simulator

**Problem.** Real daemons on slow CPUs took up to 8 s for the reference merge and 73 s for a cold start. The simulator gave each node an infinitely fast CPU, and showed
0.5 s. A redesign of hubs, links or the directory could not be judged in it.

**Decision.** The simulator links a second build of the core whose basic blocks count their instructions. System calls, signatures and the daemon's drivers have constants. A node runs
the event loop of `ventod` step by step. [docs/simulator.md](../docs/simulator.md#cpu-time) describes the result, and [peak-baseline.md](peak-baseline.md) has the first table from it.

## How to count

The count must be deterministic, must follow the code without a constant to edit, and must not slow the campaign, which is a large part of CI. Each time is the user time of
12 campaign seeds, old and new alternately, on a busy host. The runs themselves stay bit-identical.

| Counter | Without, s | With, s | |
|---|---|---|---|
| `-fsanitize-coverage=trace-pc` | 5.98, 5.78 | 11.57, 11.92 | Portable, but a call in each block, and every block counts the same |
| An `addq` of the block's length to one thread-local variable | 4.87, 5.31 | 7.70, 7.86 | Each addition waits for the store of the one before |
| The same, to 16 variables in turn (chosen) | 5.15, 5.21 | 5.02, 4.96 | A 15-line filter in front of the assembler. Only for GCC on x86-64 |

Not tried: hardware counters are not deterministic. A reserved register would be cheapest, but template code that the linker shares with uninstrumented modules could overwrite it.
A second program for the slow counter would have kept the campaign fast, but not the large runs that need the counter.

The price is a second compilation of the core, about four CPU minutes. It has no link-time optimization, so the three programs that link the simulator no longer optimize the core again.

## Constants

| Constant | Source |
|---|---|
| Signature, verification, key agreement | Counted on MIPS. Version 0.3.0 had 1.55 and 4.84 million, and the tables here use those |
| Receive and send, 56,000 together | A busy hub's kernel took about 60,000 for each pair |
| 50 per interface and send; 16 per byte | From a request and its reply with 1 to 300 interfaces; from SipHash in the profile of a hub's return |
| The factor 3, the iteration and the probers | Fitted to the table below. With a factor of 4 and 200,000 per busy interface, the hub with 50 busy leaves was 36% too high |
| A route change, the start, compression | Estimates |

The fit and its check use the same measurements, so the table shows that few constants suffice, and is no independent test.

## Calibration

`bench/measure-cpu-model` with the protocol of 0.3.0, at 400 MIPS. The references are single runs on an emulated MIPS CPU. Where the emulator ran only user space (marked u), the kernel's
part is estimated from the packet counts, for a return with the model's own constants.

| Millions of instructions per second | MIPS | Model | Ratio |
|---|--:|--:|--:|
| Idle leaf | 0.29 | 0.23 | 0.80 |
| Busy leaf | 1.66 | 1.39 | 0.84 |
| Hub, 50 idle leaves | 4.6 | 5.0 | 1.08 |
| Hub, 50; 150; 300 busy leaves (u) | 40; 136; 328 | 46; 142; 330 | 1.16; 1.04; 1.00 |
| The same on four sectors (u) | 36; 96; 184 | 31; 87; 160 | 0.87; 0.90; 0.87 |
| Gateway with 150 homes, without 26 for forwarding | 42 | 43 | 1.03 |

| A hub returns: millions in all (u) | MIPS | Model, seeds 1 to 3 | Ratio of the median | Settled, s: MIPS; model |
|---|--:|---|--:|---|
| 50 leaves, after 10 s | 345 | 387, 359, 340 | 1.04 | 0.5; 0.5 |
| 150 leaves | 1,270 | 1,215, 1,449, 1,405 | 1.11 | 1.4; 2.2 |
| 300 leaves | 2,890 | 3,722, 3,495, 3,821 | 1.29 | 4.2; 7.6 |
| 50 leaves, after 70 s | 490 | 397, 376, 371 | 0.77 | 3.5; 0.5 |
| 150 leaves | 3,280 | 2,791, 3,219, 2,427 | 0.85 | 7.7; 4.8 |
| 300 leaves | 9,710 | 7,676, 10,942, 7,080 | 0.79 | 24.4; 16.7 |

The return of 300 leaves is close to a collapse. When the cold start before it also ran at 400 MIPS, one run took 8,360 million and 18 s.

## The starved hub

In [starved-hub.md](starved-hub.md), a hub with 60 leaves returns after 10 s. Real daemons needed 0.24 s of a core for it and the model about 430 million instructions, so 0.5% of that core is about 9 MIPS.

| Hub | Real, one run | Model, three seeds |
|---|---|---|
| A whole core; 400 MIPS | Settled after 1.5 s | 0.6, 0.6, 0.7 s |
| 2%; 32 MIPS | 9.5 s | 28, 34, 46 s |
| 16 MIPS | | 60 networks after 150 s |
| 0.5%; 8 MIPS | 61 networks after 150 s | 61 networks after 150 s |

The model has the collapse, and is too pessimistic near its edge. One likely reason is that a signature costs far more on MIPS, relative to other code, than on the server that ran the real hub.

## Wrong first versions

- **One queue for all inputs.** A gateway then read 2,048 datagrams with a verification each before it polled, lost its neighbors, and a merge of 450 nodes had 100 violations. `ventod` reads 64
  from that socket. With a queue and a limit for each socket, the same run had none. A change to the daemon's read limits must therefore also be made in `model_cpu.cpp`.
- **The whole start between the core's construction and its first poll.** Beside a silent interface, the founder waits 100 times that delay. Three nodes at 250 MIPS then started in 13.2 s,
  and real daemons in 5.7 and 6.0 s (3.4 s without a CPU limit). A fifth of the start's cost now comes after the construction. The baseline commit still has the first version; its
  reference merges found their networks within 1.1 s, so they were not affected.
- **Identities recorded after the packets.** With time between the outputs, a hub appeared to leave its group before it had its connectivity identity. `ventod` logs them with the address change.

## What the model lacks

- Cache misses and a slow flash: every instruction takes the same time, and the state file costs nothing.
- The probers' own packets on the air. Gateway sessions were missing too, which was the largest known error; [peak-merge-repeat.md](peak-merge-repeat.md#sessions-in-the-simulator) adds them.
- Collisions and priorities on a sector. Background frames delay control packets, which a radio with WMM would send first.
- The kernel's work for a packet that a full socket drops.

## Slow and unequal CPUs in the campaign

`vento-sim campaign --kind slow-cpus` failed 10 of the seeds 1 to 100 with the protocol of 0.3.0, none with a duplicate address. In the two that were shrunk and read, the node that became unreachable had
20 MIPS. With pairwise keys and cheaper hubs, 2 seeds failed. Both lost one packet when the control frames of up to 12 nodes
that all hear each other overflowed their segment. After the other redesigns, 1 of the fresh seeds 301 to 400 failed, again by one packet at a full queue.
The kind does not gate CI yet. The next step is to shrink those bursts on dense segments, and then to add it to `tools/run-campaign`.
