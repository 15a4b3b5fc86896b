# A marginal link went on standby while it was the only path

| | |
|---|---|
| Found by | The simulated campaign, `radio` seed 93000408 |
| Symptom | A flow to a migrating node lost 12 of 165 packets, because a transit node had no route to that node's network |
| Cause | Two networks had exchanged routes over a new link before they found it marginal. One end had just changed its network, and such a node does not ask for a link to another network until its own has stopped growing. The link was on standby for 5.3 s, and the retained routes last 4 s |
| Fix | A node needs a link while its route to another network uses it. It also checks that when the neighbor's report puts the link on standby, and then reactivates it at once. |
| Test | `MarginalLink.StaysActiveAsTheOnlyPathFromANodeThatHasJustChangedItsNetwork` (simulated) |

The first fix exempted nodes in their cold start, so that their moves would not depend on the link. `radio` seed 55000006 showed the same loss between two networks that were 1.6 s old.
The exemption is gone: `MarginalLink.StaysActiveAsTheOnlyPathBetweenNetworksThatAreStillStarting`. The median of 16 simulated cold starts of 300 rooftops with 40 marginal links
went from 6.2 to 6.1 s, and the worst stayed at 8.3 s.
