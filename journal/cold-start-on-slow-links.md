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
The one run that we traced had no suspicion.

`test_cold_start_on_slow_links_converges_in_time` and `test_cold_start_on_slow_links_breaks_no_route` in `tests/campaign/test_load_limits.py` are expected to fail.
