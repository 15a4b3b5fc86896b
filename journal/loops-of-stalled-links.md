# Loops after false suspicions

[loop-free-routing.md](loop-free-routing.md) has replaced the mechanism and the tests that this entry describes.

**Fixed in part.** The model that ran 6,000 daemons on 1,000 machines found it: that run had 635 violations, with loops of up to 7.6 s.
It needs no large mesh. In a ring of 33 nodes in groups of four, a third of the links hold back their control packets for 0.6 s, once in 10 s.
All figures here are **simulated**.

## Causes

We walked to every locator after every kernel change, and labeled each hop of each loop with the route that it used. About 1% of the loop time was
within the routes of one scope to one prefix. The rest broke this rule: **while a neighbor forwards to a node by some route, that node must not use a
shorter prefix or the route of another scope.**

| Violation | Correction |
|---|---|
| A member without the quorum bypassed its suspect routes as soon as it had a route to an owner. That owner had not heard of the suspicion, or a peer kept the routes | It waits for a report from each peer that forwards by the route. That takes no timer |
| The owner, behind a suspect link, reached the child only through this part | The part keeps the route if every quorum needs a voter behind such a peer |
| An export replaced a suspect or fallback child, while its next hop still preferred the child | The same report, from that next hop |
| A report counted for the next suspicion | Both ends revoke it with the advertisement of a working route |
| The end of an export's origination was no worsening, so the former origin took a neighbor's export without an answer | It is one. The origin also drains its own export |
| An export arrived after a stall, when its sender had already withdrawn it | After a suspicion, a peer's exports need the answer to a query |
| A drain of 13 or more hops had a negative timeout | The timeout is positive at any distance, and at most 0.3 s instead of 0.1 s |
| A path through a peer lacked the suspicion that the peer advertised | The peer contradicts it |
| An export hid a child, so no stale route remained when the adjacency ended | It remains |

| Four seeds each | Stall, s | Loops before | Sum, s | Loops after | Sum, s |
|---|--:|--:|--:|--:|--:|
| Ring of 33 | 0.6 | 196 | 4.5 | 0 | 0 |
| `rooftops`, 40 nodes | 1 | 207 | 10.9 | 0 | 0 |
| `dense`, 50 nodes | 0.6 | 66 | 4.0 | 4 | 0.3 |
| `hubs`, 50 nodes | 2 | 80 | 23.8 | 47 | 3.7 |

The last three rows were measured before the last corrections. Of 32 seeds of the ring, 7 still have a loop, of at most 18 ms.

**Cost.** `ScopeUpdate` has a new field. A part fails over one round trip through itself later, and while one of its daemons is paused, only when the
failed adjacency ends. In three runs each of silent cuts, carrier losses and hub reboots, the median outages changed by at most 33 ms, except for two carrier runs
in which they fell. A peer with 0.2.0 sends no reports, so the first four corrections do not cover it.

**Tests.** `SplitGroupTest` and the tests of exports and suspicion in `route_scope_test.cpp` fix the order of events.
`test_stalled_links_cause_no_lasting_loop` runs the ring.

## Open

- A stall of over 1 s ends busy adjacencies. The routes are then withdrawn instead of suspect, and a member bypasses stale and fallback routes without
  waiting for a responsive peer. Reports cannot order that: without a route there is no tree, so two peers would wait for each other.
- A drain still ends by a timeout, and does not wait for a suspect peer. A node cannot tell that peer from a dead one, and waiting for the end of the adjacency would
  prolong each real failover by as much.
- The end of a bypass is not ordered. In the two loops of the ring that we traced, a member became the owner again and restored its routes to the children, while its next hop still forwarded the
  group's prefix to it. Each lasted one link delay, 2 ms. Waiting for that peer's report would drop the same packets instead, because an owner has no route to another part.
- An answer proves only the state of the neighbor, not of the nodes behind it; see [cold-start-on-slow-links.md](cold-start-on-slow-links.md).
- None of this has run with thousands of daemons.

`test_stalled_links_cause_no_loop` and `test_long_stalls_of_links_cause_no_loop` in `tests/campaign/test_load_limits.py` are expected to fail.
