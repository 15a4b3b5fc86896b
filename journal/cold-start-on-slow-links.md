# A cold start on slow links

**Open.** The model that added parallel founding found it on the graph of Freifunk Leipzig.

Generated graphs show it too. All links have 256 kbit/s, 25 ms and 5% loss; two **simulated** runs each.

| Graph | Nodes | Reachable, s | Settled, s | Longest loop, s |
|---|--:|--:|--:|--:|
| `hubs` | 200 | 23, 32 | 37, 41 | 0 |
| `hubs` | 400 | 35, 42 | 36, 46 | 0.6 |
| `dense` | 200 | 27, 28 | 29, 31 | 0.4 |
| `rooftops` | 200 | 20, 16 | 34, 31 | 1.2 |
| `rooftops` | 400 | 31, 31 | 43, 50 | 3.9 |

All four `rooftops` runs also violated `group_connectivity`, which was not known: a route that had worked was broken for over 1 s without a fault.
The one run that we traced had no suspicion. There, the /128 route to a locator reached one node of the loop 1.6 s after its neighbor.

## Attempts

The pacer was the suspect. These are `hubs` graphs of 400 nodes with a later build, two simulated runs each. No change was kept.

| Change | Reachable, s |
|---|--:|
| None | 41, 37 |
| Links without loss | 45, 45 |
| Links of 1 Mbit/s | 14, 13 |
| Links without a rate limit | 10, 9 |
| A backlog of routes also triples the pacer's rate | 38, 40 |
| The same, with six times the rate | 41, 38 |
| The rate is tripled without a backlog | 39, 33 |

The time depends on the links' rate, but a faster pacer does not meet the limit.

## Where the bytes go

One run of 400 nodes that took 44 s delivered 46 MB of messages, counted before compression. The busiest direction of a link carried 323 kB, and the median 40 kB.

| Messages | MB |
|---|--:|
| Routes to networks | 9.8 |
| Directory publications and searches | 8.8 |
| Routes to voters | 5.2 |
| Summaries | 4.4 |
| Routes to children | 3.8 |
| Consensus | 2.2 |
| Slot requests and replies | 2.1 |

Four networks were founded in the first 10 s, and 86 in the next 10 s, which is after the join timeout. Their routes and merges follow. Neither of these changes was kept:

| Change, two runs each | Routes to networks, MB | Reachable, s |
|---|--:|--:|
| None | 8.2, 9.1 | 35, 45 |
| Two admissions of small networks at once, and then one in 2 s | 2.6, 2.0 | 55, 66 |
| A busy channel sends route changes every 100 ms instead of 10 ms | 6.4, 7.5 | 33, 36 |

Fewer routes to networks delay the merges that need them.

## The join timeout

Keeping nodes from founding makes it worse: the joins are too slow to finish, and more nodes time out together. These are the same graphs with a later build. No change was kept.

| Change | Networks founded | Reachable, s |
|---|--:|--:|
| None (6 s), 8 seeds | 30 to 93 | 36, 25, 36, 31, 21, 27, 28, 26 |
| Any growth of the adjacent network restarts the timeout | 82 to 93 | 38, 45, 53 |
| 15 s | 94 to 217 | 63, 56, 56 |
| 4 s | 33 to 113 | 28, 22, 26, 31, 18, 32, 16, 27 |
| 2 s | 134 to 154 | 29, 32, 32 |

4 s is a little faster, but still misses the limit, and every delayed join in a working mesh would found a network sooner.

## The loops

Of six `rooftops` runs of 200 nodes, one has a loop of over 1 s. Four nodes forwarded one /128 in a cycle for 2.7 s, after one of them had switched to a neighbor whose kernel route led
back to it over two more nodes. That fits the rule that a worse path needs only the answer of the neighbor, which may not have heard of a change behind it. Queries that diffuse to the
origin, or sequence numbers, would end that. Neither was built.

`test_cold_start_on_slow_links_converges_in_time` and `test_cold_start_on_slow_links_breaks_no_route` in `tests/campaign/test_load_limits.py` are expected to fail.
