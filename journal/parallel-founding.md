# Cold starts over delayed links

## Problem

Every cold start that we had measured used links without delay. An independent test added 25 ms to each link, and a line of 64 nodes
took 70 s. One founder's network grows by one hop per round trip to a coordinator, so the time is quadratic in the diameter.

All figures are simulated. The set has lines of 24 and 64 nodes, a 10 x 10 grid and Freifunk Leipzig, with groups of 4 and 64,
and three seeds each. Its links have 25 ms, or are *slow*: 256 kbit/s, 25 ms and 5% loss. Other changes to the link layer landed between the rows.

## Options

| Change, cumulative | Geometric mean, s | Violations |
|---|--:|--:|
| None | 32.7 | 28 of 51 |
| Pipelined joins: the nodes behind a joining node send their requests through it | 20.3 | 21 of 51 |
| A small group merges as a block over any link of 20 ms or more. Node by node it took 4.5 s each | 19.1 | 18 of 48 |
| Deferred cost changes, and distant nodes found further networks | 13.6 | 6 of 48 |
| The same without pipelined joins. **Chosen** | 18.4 | 4 of 48 |
| The same later, with an integer timeout distribution | 19.1 | 5 of 51 |

The sets of 51 add three `rooftops` runs, so their means are not comparable with the others.

Parallel founding alone took a larger set of 75 runs from 29 violations to 11, and 1,000 `rooftops` nodes at 25 ms from 26-48 s to 14-19 s.

Pipelining (commit `cb634e6`) is three times faster on lines. On 1,000 `rooftops` nodes without delay it left 50 connectivity identities
instead of 7 and raised the stretch from 1.12 to 1.15, for no gain in time (7 seeds). A quarter of the followers left 42.
Followers that take only free slots left 224. Real meshes have few long chains, so it was removed.

## Route churn

The slow grid sent 530 child routes per link direction for 100 nodes. We suspected path hunting after withdrawals. They peaked 10 s after the start,
when every link raised its cost from 16 to 26. With constant costs it sent 126. A small cost change now waits for stable routes, at most a minute.

| Also tried | Result |
|---|---|
| [Ended originations](stall-recovery.md#ended-originations) for children and voters too | 14.5 to 14.4 s; not kept |
| Consensus retransmissions after 8 round trips instead of 2 | 14.4 to 13.8 s, within the noise; not kept |
| A coordinator that steps down tells its queued newcomers | Removes a wait of up to 8 s that one Leipzig start had; kept |

## Not solved

Leipzig with only slow links takes 23 to 49 s. The links of its hubs carry every table and request at 3.2 kB/s.
A planned partition would avoid the moves of each division. We did not measure their share of that traffic.
