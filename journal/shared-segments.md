# Forty nodes on one slow segment

## Problem

Forty real daemons on one bridge with 256 kbit/s ports did not settle in 60 s. Each of the 1,560 channels gets 400 B/s, and
every route goes to every neighbor. Split horizon per interface is no option, because a radio segment need not be transitive.
The host was busy during all runs below, and the state was sampled every 2 to 5 s.

## Cold start

The first guess, a founding timeout that is too short, was wrong. The extra networks came from the rule that nodes behind a
slow link found their own: queueing made one neighbor's round trip four times another's. The rule now compares only
neighbors on different interfaces. Six of the next nine runs had one network and all routes after 5 to 8 s. The other three
started with two networks, and settled after about 8, 15 and 19 s.

## Departure

When one daemon stopped, its withdrawal took longer than the 150 ms hold time, and the nodes tried each other's stale paths.
Ten seconds after they had detected the loss, 38 of 39 still had the route, and the segment carried 600 kB/s.

A node now never switches to a path through another of its neighbors unless that neighbor advertises the rest of the path.
The last kernel route was then gone 7 s after the detection, which includes the 4 s that a withdrawn route stays.
Simulated cold starts on point-to-point links send 1 to 4% fewer packets (means of three seeds on three shapes).

The first version did not select routes again when the contradicting neighbor left. Failures of `route_convergence` rose from
3 to 7 in 2,000 campaign seeds, which prompted the review that found this.

## Merge

Networks of 25 and 15 nodes that met on the segment collapsed permanently in both runs. Waves timed out, the moves were
abandoned, and each leftover identity sent 39 retirement probes every 200 ms, so that one queue grew by 700 B/s.

| Variant | Runs that merged within about 55 s | Queues |
|---|--:|---|
| None | 0 of 2 | grow |
| Channels borrow the interface's unused budget (control only, or routes too) | 0 of 4 | grow; up to 148,000 retransmissions |
| Retirement backs off, and crossing wave requests answer each other | 0 of 2 | drain |
| The same, and control messages borrow | 0 of 2 | drain |
| The same, and routes borrow too (chosen) | 5 of 6 | drain |

Four later runs, with a move timeout that scales with the commit time, all merged: after about 23, 25, 38 and 56 s.
That misses 30 s in half of the runs. The 15 nodes move one by one, and each sends a wave over all 780 links.
