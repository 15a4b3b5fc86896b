# A marginal link went on standby while it was the only path

| | |
|---|---|
| Found by | The simulated campaign, `radio` seed 93000408 |
| Symptom | A flow to a migrating node lost 12 of 165 packets, because a transit node had no route to that node's network |
| Cause | Two networks had exchanged routes over a new link before they found it marginal. One end had just changed its network, and such a node does not ask for a link to another network until its own has stopped growing. The link was on standby for 5.3 s, and the retained routes last 4 s |
| Fix | A node needs a link while its route to another network uses it. It also checks that when the neighbor's report puts the link on standby, and then reactivates it at once. Nodes in their cold start still wait, so that their moves do not depend on the link |
| Test | `MarginalLink.StaysActiveAsTheOnlyPathFromANodeThatHasJustChangedItsNetwork` (simulated) |

## Open

`radio` seeds 55000006 and 30100735 show the same loss, for about 3 s, next to a node that is in its cold start. `test_open_replay_lacks_its_symptom` replays the first as an expected failure.

**Failed attempt.** Starting nodes kept such a link active too, which passed the replay. A model tester of the core fixes then found with real daemons that a cold start
with many marginal links left routes across them, presumably because its networks merged over those links. That lasts, so we undid it. A fix has to let a link carry routes but no joins.
