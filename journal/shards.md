# Probes that went unanswered between machines

## Problem

On 12 machines, seed 404 of the reference merge had 6 to 4,911 unanswered mover probe rounds in every run, and the
6,000-node run had 2%. The recorded routes delivered them, no flow packet was lost, and the simulator had none.

## Cause

I walked every round of the old records through the recorded routes, and counted the packets that each machine sent into tunnels.

| Run | Busiest machine, packets/s | Unanswered rounds |
|---|--:|--:|
| Seed 402 | 18,800 | 0 |
| Seed 404, three runs | 30,000 to 30,800 | 6, 1,602 and 4,911 |
| 6,000 nodes, first merge | 37,000 | 30,502 |

Every failed round crossed that one machine. Failures built up over 1 to 2 s and stopped when the load fell, which is
how a queue behaves. Probes have a 2 s timeout and flows have none, so a long queue fails only probes. The load was the
lab's own. Slices of a depth-first order are scattered over the map, so a probe between two nodes of one machine crossed
others; in seed 404 two machines held nodes of both islands, and their probes crossed the whole mesh.

To confirm the mechanism, 900 daemons ran as 9 shards on one host, each with a 6 Mbit/s uplink and a long queue: 14 rounds
failed with delivering routes, and the new counters showed 14 late answers and no tunnel drop. The old records have no such
counters, so for them a drop at the overloaded machine cannot be told from a delay.

## Options

Estimated tunnel packets per second at the busiest host if every node moves, from 4,000 sampled shortest paths:

| Division | Seed 402, 12 hosts | Seed 404, 12 hosts | 6,000 nodes, 24 hosts | Links cut, seed 404 |
|---|--:|--:|--:|--:|
| Depth-first slices | 28,200 | 30,600 | 42,300 | 616 |
| Recursive bisection by hop distances (chosen) | 6,600 | 16,700 | 14,900 | 576 |
| METIS 5.1 | 11,800 | 14,300 | 13,000 | 238 |

METIS cuts fewer links but hardly lowers the peak, and every host would need it. On the recorded routes, bisection lowers
the peak from 30,800 to 16,300 for seed 404, and from 37,000 to 18,900 for 6,000 nodes. A longer timeout or fewer probes
would have weakened the check. With 1,000 hosts no division helps (over 200,000), so that size needs `--mover-probe-rate`.

## Measuring the tunnels

Interface counters at the end of a run cannot tell a lost frame from one in flight, and a dead host has none. Each tunnel
frame therefore carries a sequence number and its send time. A wrong guess: one UDP source port would keep frames in order.
A queueing discipline on a multi-core host reordered 28 and 69 frames in two runs, so a gap counts only after 1 s.

The timestamps also bound the clock offsets, and only between hosts that exchange frames anyway. With start times up to
39 ms apart on one host, the bound was 1 ms for 9 shards and 2 ms for 100, instead of the assumed 50 ms. Between real
machines it grows by the one-way delay of each hop from the reference host.
