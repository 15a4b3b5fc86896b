# Three faults around the drain

All runs are **simulated**.

## A further move shortened the drain of a merge

| | |
|---|---|
| Found by | Reading, after a slow Switch wave no longer blocked the next move |
| Cause | The drain time was chosen by the latest move, and applied to all old bindings: 0.5 s instead of 2 s |
| Fix | `Mover` keeps the end of the merge's drain as an instant. A new coordinator does not know it |
| Test | `MergingMoverTest.AFurtherMoveDoesNotShortenTheDrainOfTheMerge` |
| Not shown | That this lost the three packets in the second merge of [the real three valleys](three-valleys-at-peak.md). They are not traced |

## A mover left a requester behind

| | |
|---|---|
| Found by | `slow-cpus` seed 18 |
| Cause | Both ends moved, across a link that loses 82%. The correspondent's old locator expired before its update arrived. The mover waited only 1.5 s for a correspondent without a route, whose packets still reached it |
| Wrong guess | That the mover had not merged with the correspondent. Both were in the same level-1 group by then |
| Fix | A correspondent that has queried within 10 s extends the drain also without a route. One beyond a split has been silent for longer when the repair begins |
| Cost | A correspondent that dies within 10 s of a query can delay a drain by 8 s instead of 1.5 s, as a routed one already did |
| Test | `ResolverTest.CorrespondentWithoutARouteDelaysTheDrainOnlyAfterARecentQuery`, and the replay |
| After | No such loss under 120 timings; it was 1 of 40. One of the 120 has an outage of over 12 s across that link, which is not traced |
| Remains | A correspondent that has neither queried nor got an update through for 10 s. At `d11a6ee3` the seed fails again under 2 of 40 timings, for another reason: a node that has just founded a network puts its only link, the lossy one, on standby. That is a known issue, and the seed is an open replay again |

## A locator expired before the daemon reported its identity

| | |
|---|---|
| Found by | `resume-before-lease-expiry.json`. With 200 MIPS on every node, 19 of 24 timings failed |
| Cause | The simulator's record, not the daemon. Its kernel expired the locator before the daemon's next poll, so the node seemed to have left groups in which it still routed |
| Fix | The simulator records those groups as an identity until that poll, as `ventod` logs them |
| Test | `replays/late-poll-at-lease-expiry.json` |
