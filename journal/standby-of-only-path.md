# A marginal link went on standby while it was the only path

| | |
|---|---|
| Found by | The simulated campaign, `radio` seed 93000408 |
| Symptom | A flow to a migrating node lost 12 of 165 packets, because a transit node had no route to that node's network |
| Cause | Two networks had exchanged routes over a new link before they found it marginal. One end had just changed its network, and such a node does not ask for a link to another network until its own has stopped growing. The link was on standby for 5.3 s, and the retained routes last 4 s |
| Fix | A node needs a link while its route to another network uses it. It also checks that when the neighbor's report puts the link on standby, and then reactivates it at once. Nodes in their cold start still wait, so that their moves do not depend on the link |
| Test | `MarginalLink.StaysActiveAsTheOnlyPathFromANodeThatHasJustChangedItsNetwork` (simulated) |

## A stale route

| | |
|---|---|
| Found by | The simulated campaign, `move-timeouts` seed 40100995 |
| Symptom | A flow had no route for 3 of 88 packets |
| Cause | A paused neighbor in another network returned, and put the link on standby before it had sent its routes. The sender had just changed its network, so it reactivated the link only after 2.5 s. Its stale route, which still carried the flow, expired 0.3 s before the new one arrived |
| Fix | A node that is past its cold start needs the link at once while the neighbor's network is admitted, which lasts as long as the stale route |
| Test | `LinkStandbyTest` |

## Open

`radio` seeds 55000006, 30100735 and 40100180 show the first loss, for about 3 s, next to a node that is in its cold start. In the last, both ends of the link had started less than 2 s before.
`test_route_across_a_marginal_link_between_starting_nodes_is_not_withdrawn` is expected to fail; 46 of 100 seeds of its scenario withdraw the route.
The replays `marginal-416`, `marginal-660` and `marginal-692` in `tests/campaign/open` show it between clusters that only marginal links connect. Each route is removed 0.3 s after a node
that has just started puts its link on standby. In 660, the other ends reactivate their links, and the route returns after 60 ms.

**Failed attempt.** Starting nodes kept such a link active too, which passed the replay. A model tester of the core fixes then found with real daemons that a cold start
with many marginal links left routes across them, presumably because its networks merged over those links. That lasts, so we undid it. A fix has to let a link carry routes but no joins.

**Second attempt.** Only starting nodes in a network of three or more kept the link active. That passed the test and seed 40100180. But of 30 simulated starts of 100 nodes within 8 s, with 20 marginal links,
4 instead of 3 ended with an active marginal link, at 14 instead of 8 link ends in all. The sample is small, but the mechanism is that of the first attempt, so we did not keep it.
