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

The time depends on the links' rate, but a faster pacer does not meet the limit. We did not measure which messages take the bytes.

`test_cold_start_on_slow_links_converges_in_time` and `test_cold_start_on_slow_links_breaks_no_route` in `tests/campaign/test_load_limits.py` are expected to fail.
