# A stable address lost packets while its locator was routed

**Found by** the fault campaign, in seeds that model developers and testers ran. Runs are simulated unless stated.

**Symptom.** A stable flow lost packets in a move, or was out for over 12 s. We traced the scenarios with a copy of version 0.2.0 that printed every directory datagram.

| Scenarios | Cause | Fix | Test |
|---|---|---|---|
| `mixed` 8101569, 8102965, 93001384; `radio` 91000086, 93000060, 93000061; `move-restarts` 93000828 | The hold ended after 1.5 s, often with only two updates sent and both lost. A lost reverse query inflated the round trip, and with it the retry interval | The hold lasts until the acknowledgment, and updates are repeated every 200 or 400 ms meanwhile | `DrainIsHeldThroughManyLostUpdates...`, `StallOfTheMoverDoesNotEndTheHold` |
| `mixed` 93002990 | A cut lost both copies of a publication, and the path was the same afterwards | Replicas acknowledge publications, and the owner repeats them | `PublicationThatIsLostInACutIsRepeated` |
| `move-restarts` 93000127 | A restarted daemon did not know a sender that it had not published, although it acknowledged that sender's updates | The sender of an update becomes a correspondent | `SenderOfAnUpdateBecomesACorrespondent` |
| `mixed` 8109801 | The sender replaced a working locator with one in a network that it had no route to | It ignores such a record, which is repeated | `SenderKeepsARoutedLocatorUntilTheNewOneHasARoute` |
| `radio` 93000136 | A marginal link lost every confirmation for 120 s, so the entry and its working route expired | Queries every 250 ms in the last 30 s | `RouteIsConfirmedRepeatedlyBeforeItsEntryExpires` |
| `mixed` 5207670; probably 8109931 | A rebooted owner's only answer was lost, and both ends retried after 5 s | Recovery makes the reverse lookup of such a requester urgent | `RecoveryQueriesARequesterThatMayHaveLostTheAnswer` |
| `mixed` 5400287 | The route to a split network led to its other part, so no search reached the owner | Repeated searches also go to the origins of exports | `RepeatedSearchReachesTheOriginOfAnExport` |
| `radio` 5223003 | Behind marginal links, a running sender counted as silent because lookups of it failed | A query counts as activity for 10 s, and keeps the updates frequent | `RequesterBehindALossyPathHoldsTheDrain...` |
| `mixed` 8109931, shrunk and redrawn | A lossy path dropped three answers in a row. The frequent updates arrived, but prove no incarnation | Repeated updates carry the answer to a recent retry, which doubles their size | `RepeatedUpdateReplacesALostAnswer` |
| `radio` 20100222 | Both replicas were behind marginal links, which lost the searches and the forwarded queries. The two ends had a clean path | A third node on this side of such links holds the record | `RecordHasAHolderOnThisSideOfMarginalLinks` |
| `radio` 20100227 | A path lost 95% of the datagrams. The hold ended after 8 s, although queries of the sender kept arriving | Each query extends the hold, up to 25 s in total | `CorrespondentThatKeepsQueryingExtendsTheHold` |
| `move-restarts` 30100690, 30100863 | The old locator's lease ended 1 s after the switch. The first update was lost, and the second followed after 2 s | Before such an end, an update is repeated after a third of the remaining time, at least 200 ms | `LostUpdateIsRepeatedBeforeTheOldLocatorExpires` |
| `test_full_bridge.py` with real daemons, 4 of 22 runs; one was traced | A full lookup buffer dropped the newest packets, so a flow had a gap just after it resumed | The buffer drops packets that have waited 0.5 s first | `FlowThatOverflowsTheBufferResumesWithoutAGap` |

The other scenarios are not fixed in the directory:

| Scenarios | Cause |
|---|---|
| `move-timeouts` 93000474, `move-restarts` 93000308 | A split repair removed the old locator within 60 ms of the switch |
| `mixed` 91000442, `move-restarts` 93000333 | The owner got its locator only 11 s after its start |
| `radio` 5223110 | The sender's join stalled for 14 s among 160 networks, and the owner had no route for its answer |
| `radio` 5223003, redrawn | A link on the path loses 75% of the directory datagrams, while simulated user packets are exempt. About 45 updates in a row were lost. The hold of an earlier move also ended after at most 5 s, which was not traced |
| `move-restarts` 91000421 | Searches took over 8 s to cross a merging mesh. Where they waited was not traced |

**Cost.** A correspondent that has died unnoticed, and whose locator still has a next hop, delays one drain by 8 s, or 12 s in a merge. Later ones wait 1.5 s.
Each publication causes two acknowledgments. Replicas of version 0.2.0 send none, so each publication to them is repeated about 15 times in 30 min.

**Failed attempt.** The route check first computed the routes when a record arrived. Between the loss of a neighbor and the next pass that throws,
which ended 3 of 700 `move-restarts` seeds. It reads the installed entries instead.
For seed 5400287, neither the requester's own exports nor the failed groups of relays led to the owner: only nodes near the split know the exports.
