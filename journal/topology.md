# Collecting the topology

**Problem.** No node knows the graph, and an operator needs it: 6,000 nodes within a minute, without delaying a move.

Only the last option was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Flood a request | All reports converge on one link at once, and nothing repeats a lost one |
| Descend the hierarchy | It misses nodes without a locator, which an operator most wants to see |
| Ask each node by source route | Every request carries its path twice, over the collector's own link |
| Ask one member of each level 1 group, then the missing nodes | Chosen. Only the collector has state, and its window bounds the queues |

## Results

All are simulated on radio links, except the last. `ninja -C build topology_bench` builds the program.

| Measure | Result |
|---|---|
| 6,000 nodes, seeds 1 to 3 | All nodes, in 26.6, 4.1 and 3.2 s. Before the link cost estimated airtime: 54.5, 13.2 and 13.7 s |
| 680 nodes behind a 256 kbit/s bridge, 3 seeds | 45 to 56 s. The pacer allows 3.2 kB/s there |
| `settled_s` of a 680 + 320 merge, 5 seeds | 0.59 to 0.78 s alone; 0.62 to 0.78 s with a collection that starts 0.2 s after the link |
| The same with a collection that starts 0.5 s before the link | 0.58 to 1.00 s. In one seed of an earlier build, `reachable_s` rose from 0.13 to 0.58 s; the cause was not traced |
| 50 real daemons | 0.6 s. With one daemon of 0.1.0, 8.7 s; with five, only 13 nodes were found |
