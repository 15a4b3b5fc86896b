# Open failures of the fault campaign

**Found by** fresh **simulated** seeds. `test_open_replay_lacks_its_symptom` replays them as expected failures. These have no file of their own, and no fix has been tried:

| Seed | Kind | Symptom | Cause |
|---|---|---|---|
| 41700396 | `move-restarts` | The checker reports that a detour still connects a group after 60 s | A node crashed repeatedly, from 140 ms after the group was founded. Two identities that predate the first crash briefly took themselves for detours. The checker believes that event, and the group healed with its former members |
| 41800058 | `move-restarts`, `move-timeouts` | A node has no locator for 1.9 s | With a lease of 20 s, the node repaired a split by a move within its network, and the neighbor that it had moved to crashed. It lost both locators at one instant, presumably with the lease of their common ancestor. We did not trace why it founded no network before that |
| 50100139 | `radio` | The part of 5 nodes leaves, and a smaller one keeps the prefix | Twelve daemons restarted with old state files, and the hub of that part paused 3 s later. The leases of the part's inherited locators ended 1 s after that. We did not trace why they had not been renewed |
| 50100495 | `mixed`, `failed-removals` | A flow to a stable address loses one packet | The target resumed after 26 s, and finished a move into a group that was itself moving. It preferred that group's old locator until its removal 2 s later, so the sender learned the new one 31 ms too late. We did not trace why it did not switch earlier |
| 50101730 | `mixed` | A stable address is out for over 12 s | Two clones started together. By their shortest round trips, of over 90 ms, each estimated that it had started first, by 41 and 56 ms. The margin grows by 1 ms per sample, so one yielded only after 23 s. The senders used the other. Before a proven original got 3 s, a lost answer could give them the clone for a moment, which hid the delay from the checker |
| 50102290 | `mixed` | A part of 6 nodes keeps the prefix, and one of 7 leaves | Five nodes entered a new group 260 ms before the split. Its coordinator counted only 4 nodes as missing, presumably because a leaf with a paused daemon was in no baseline |
| 50105755 | `mixed` | A flow has no route for 106 ms | After a joint boot, a node reached another new network only by exports of its locators. They ended after 1 s, just before that network asked all nodes to admit it. We did not trace why the exports began |
| 50107127 | `mixed` | A flow to a stable address loses two packets | A link failed silently 1 ms after the target had switched. The sender's route to the old locator used that link for 268 ms, and it learned the new locator only afterwards. The route to the new locator was intact |
| 50107644 | `mixed` | A flow to a stable address loses packets for 1.2 s | The sender had founded a network while seven daemons were paused. When they resumed, the target had no route to that network for 2 s. Its old locator was removed meanwhile, and no update could reach the sender |
| 50200522 | `move-timeouts` | A flow to a stable address loses packets for 2.4 s | The target had one entry for a sender and its clone. It moved 12 ms before it proved the sender's incarnation, so its record went to the clone. An acknowledgment names only the key, so the clone's ended the repetitions. Another flow, to the clone, went to the original for 0.4 s until the clone yielded |
| 50200969 | `mixed` | The checker reports that a detour still connects a group after 60 s | A false report. A hub was started 0.4 s after a `stop`, and the record has that time, although the old daemon ran for 1.6 s more. It entered a new group meanwhile, so the checker took its successor for a newcomer there. With the `start` at the time of the exit, the run passes |

The seeds from 50100139 on belong to the README's known issue of random faults. Seed 50102290 also resembles that of a new group before a split.
The replays of 50101730 and 77100026 pass at present, but only because other fixes changed their timing.

## Further seeds of known causes

These are from a run of 10,000 `mixed` seeds and 1,000 of each other kind, which had no duplicate.

| Seed | Kind | What happened | Same cause as |
|---|---|---|---|
| 50200048 | `radio` | An identity connects two parts of a group over a link with 77% loss. Their only other link loses 61% | [identities-behind-marginal-links.md](identities-behind-marginal-links.md) |
| 50200140 | `move-timeouts` | The target was paused while its group moved. It then preferred the new locator and removed the old one at one instant, and its answer took 100 ms to the sender | Seed 50100495 |
| 50200283 | `move-timeouts` | The sender used the original. The clone's network did not change in the merge, and daemons on the path paused in turn. It yielded after 27 s | [clones-in-a-slow-merge.md](clones-in-a-slow-merge.md) |
| 50200332 | `move-restarts` | A restarted member dates its loss 0.7 s before its start, which was before the group existed. An identity that predates the first crash therefore took itself for a detour. The group healed with its former members | Seed 41700396 |
| 50200600 | `move-restarts` | The clone changed its network after 10 s, and its search took 9 s on a path with a round trip of 2.2 s. It yielded after 37 s, so the outage also violates the convergence | [clones-in-a-slow-merge.md](clones-in-a-slow-merge.md) |
| 50200993 | `move-timeouts` | All members of a group restarted. One founded a network, and preferred its unrouted inherited locator for 13.5 s while other daemons paused in turn | [unrouted-inherited-locator.md](unrouted-inherited-locator.md) |
| 50200994 | `radio` | A hub lost its link to the coordinator, and its leaves stayed in networks of their own for 10 s. They admitted two networks per second, and the ends had not admitted each other's. After their moves, the spacing of searches cost 1.8 s more | The README's hub of many small networks |

## Regression seeds that fail again

These passed at `4b1d282`, and fail since the changes of the split counts, the route hold and the search of exporters. Undoing either of the last two lets 5223217 and 93000828 pass.
Those two had guarded other symptoms. All three are open replays now, with strict marks and at most one violation each. That is weaker than before, and a review objected to it.

We kept the changes, because each scenario fails about as often without them, when `vento-sim run --seed` draws other timings. These are the failed runs:

| Scenario | At `4b1d282` | With the changes |
|---|--:|--:|
| 5223110 | 1 of 24 | 1 of 24 |
| 5223217 | 2 of 10 | 2 of 10 |
| 93000828 | 16 of 150 | 20 of 150 |
| 60300976 | 7 of 60 | 6 of 60 |

| Seed | Kind | What happened |
|---|---|---|
| 5223110 | `radio` | The target's join waited 10.4 s at a hub of over 100 networks, and its lookup did not finish in the remaining 1.5 s. See [exited-neighbor-on-marginal-link.md](exited-neighbor-on-marginal-link.md) |
| 5223217 | `radio` | 150 clones start at once. Both ends of the flow replace their keys after 3 s, and their path has a link with 85% loss. We did not trace the lookup further |
| 93000828 | `move-restarts` | 38 nodes merge in a space of 64 locators whose upper slots are taken. Each group needs a migration path of 10 to 30 s, so the merge takes 117 s, and the check at the end finds an identity that is 5 s old |

## Not traced

Of 10,000 `mixed` seeds and 1,000 of each other kind from 60300000, five failed and none had a duplicate: 60300662, 60300900, 60300976, 60304905 and 60306913.
60300976 fails only with the three changes above, and the others also without them.

Of 3,000 `mixed` seeds and 300 of each other kind from 60400000, four failed and none had a duplicate: `move-restarts` 60400089 and 60400123, and `move-timeouts` 60400009 and 60400038.
In 60400038 a smaller part kept the prefix; the others are outages of over 12 s. The replays of all but 60400009 also fail at `4b1d282`. They are not among the tests.

## Without a replay

One run of `scenarios/old-locator-removed-after-resume.json` had a loop of 1.8 s, on a build that was never committed. While a daemon was paused, two neighbors kept stale routes for one export.
After 1 s, one of them returned to its previous next hop, which was the other. Later changes redrew the run, and no test shows it.

## Traced in other files

| Seed | File |
|---|---|
| 30107919, which later changes redrew; an aimed test shows its bug | [smaller-part-keeps-prefix.md](smaller-part-keeps-prefix.md) |
| 30108532 | [restarted-detour.md](restarted-detour.md) |
| 40100317 | [loss-expires-before-the-next-split.md](loss-expires-before-the-next-split.md) |
| 50200432 and 50200672, fixed | [route-hold-of-a-leaf.md](route-hold-of-a-leaf.md) |
| 50203775, fixed | [lookup-in-a-cut-off-group.md](lookup-in-a-cut-off-group.md) |

## Fresh seeds at `ad35c1e`

Of 940 seeds from 82000001 (600 `mixed`, 40 `radio` and 100 of each of the three other kinds), 3 failed and 55 were inconclusive. None had a duplicate. At `d19d5ba`, none of 1,560 had failed.
The three are not traced. Each scenario also ran under the timings of seeds 1 to 24, where any failure counts:

| Seed | Symptom | Failures at `ad35c1e` | `d19d5ba` | 0.3.0 |
|---|---|--:|--:|--:|
| `move-restarts` 82000078 | A hub removes its old locator 1 s after its switch, with identities in levels 3 to 6 only, and its level-2 group has three parts | 14 | 0 | 9 |
| `mixed` 82000183 | Two migrating nodes answer at none of their locators | 3 | 2 | 0 |
| `mixed` 82000401 | Flows are out for over 12 s after the last fault | 0 | 0 | 0 |

The first is a regression against `d19d5ba`. It fails 0, 3, 3 and 14 times at `d2e812e`, `cb4dab4`, `b5716fa` and `3bfa22b`. The group's other members had left it
5 s or more before. The hub and the three had all deprecated their locators in it, and the three removed theirs within 0.7 s of the hub. Why the hub had no identity at level 2 is open.
