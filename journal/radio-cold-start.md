# Cold start on radio links

**Problem.** With the radio profile, 1,000 nodes took 5 to 15 s, and Leipzig's 210 nodes put 0.5 to 1 MB on one link. Figures are simulated.

**Roofline.** The founder waits 0.7 s. The network then grows by one hop per grant, which takes a round trip to the coordinator and one to its quorum: about
50 ms for each of 8 to 12 hops. About five successive divisions each need a grant and a wave through the parent, 0.15 s together. That makes 1.9 s for 1,000 nodes.

**The bottleneck was the pacer.** With `--configure-rates`, Leipzig took 2.2 s instead of 5.5 s. Links waited at 3.2 kB/s for a trial, and then at 20% of an
estimate that was 37% of their rate. Counters by message type then showed that padding was the largest item on the most delayed links: up to 150 kB, because a
low bucket started the next trial, which emptied the bucket.

Median / worst seconds of 12 seeds (6 in the first two rows, except for Leipzig in the first). Each row adds one change. "Segments" is 350 nodes with 10 shared segments of up to 10 nodes:

| Change | Leipzig | 1,000 nodes | Segments |
|---|--:|--:|--:|
| Before (the middle column is NYC Mesh in this row and the next) | 5.5 / 13.1 | 8.9 / 10.1 | |
| Measure at link-up, while the founder waits; estimate from the longest gap | 2.6 / 3.5 | 3.6 / 4.2 | 40 / 48 |
| The neighbors of an interface share a measurement | 2.3 / 3.5 | 3.4 / 5.2 | 7.5 / 18 |
| No trial for 10 s after an evenly spaced train | 2.1 / 3.6 | 3.2 / 7.3 | 10.8 / 41 |
| A neighbor may borrow the budget of a fast interface | | | 5.3 / 7.5 |
| Triple the budget of a fast link without user traffic | 2.0 / 2.5 | 2.5 / 7.2 | 4.9 / 8.2 |

Skipping trials alone made segments worse. The probable cause is that padding there is not charged to the neighbor's bucket, and had carried messages past it.

The worst runs have a link of 2 to 3 Mbit/s next to a hub that coordinates several groups. It carries 0.5 MB of consensus messages, more than half of whose
table bytes are whole tables for new and dismissed voters. That is left as it is.
