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

Later measurements did not reproduce that miss. Their procedure is `test_two_networks_merge_on_a_slow_segment`, which moves ports
between two bridges; the earlier one was not kept, so the cause of the difference is unknown. Times are until all nodes prefer one
network, sampled every 1.3 s with real daemons. The old locators are gone 1 to 3 s later.

| Variant | 25 + 15 | 20 + 20 | Trees of 25 + 15 whose ports all come up at once |
|---|--:|--:|--:|
| No change to the link layer | 13.9, 16.0, 16.2, 16.3 | 17.1, 17.7, 21.7 | 16.4, 16.6 |
| The changes for congested links (kept) | 16.0 | 16.5, 18.4, 23.9 | 16.7, 17.6 |
| Also route batches of 640 ms while the shared budget is low | | 15.2, 17.2 | |
| Also acknowledgments after 160 ms | | 16.6, 17.1 | 17.6, 18.0 |

The last two were within the noise, and were dropped. A merge sends 7 to 15 MB, which is 6 to 12 s of every port's time.
