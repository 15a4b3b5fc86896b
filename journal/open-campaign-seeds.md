# Open failures of the fault campaign

**Found by** 21,000 fresh **simulated** `mixed` seeds, 30300171 and 77100026 by `move-timeouts` and 61000052 by `radio`. All but the last are traced, and no fix has been tried. `test_open_replay_lacks_its_symptom` replays them as expected failures.

| Seed | Symptom | Cause | Obstacle |
|---|---|---|---|
| 30106553 | In the repair of a closed root, a probe is dropped in a gap of 125 ms | The nearest origin of an export moves away. The export is lost for the hold time, and its drain ends sooner. Meanwhile each part that has moved originates the network at the same cost | Keeping the export through the hold can loop |
| 30107919 | A part of one node keeps a prefix that a larger part has left | Four nodes entered a new, empty group 40 ms before it was cut off. Its parent still had a count of 0, and missed nobody | Treating an unknown count as large would close a parent whenever the founder of an empty group fails |
| 30108532 | A detour still connects a group after 60 s | A node and all its neighbors restarted during a split. The node had the exports of that group in its kernel, and took them for the routes of a member | The kernel's routes do not show which are exports |
| 30202229 | A flow to a stable address loses 12 of 983 packets | Five nodes started with the target's key. The sender took one of them for a successor, until that clone yielded. Seed 30202249 lost one packet as a clone yielded | A successor and a clone differ only in that the original still answers |
| 30300171 | A flow is out for over 12 s | All members of a group restarted, so their inherited locators had no routes after 4 s. They got new ones only after 17 s, because Notify waited for paused daemons | The inherited locator of a group of one does work, and a node cannot tell the two cases apart |
| 61000052 | The checker reports that a detour still connects a group after 60 s | A false report. All 160 running holders renumbered out of the split group, 21 s after the split. A merge and a division took many of them back under new slots before their old locators were removed, so the checker saw uninterrupted holders | The checker has to tell such a return from a move within a part, and must not become less strict |
| 77100026 | A flow to a stable address is out for over 12 s after a merge | Both networks had a node with the target's key. The merge was interrupted once, and the target yielded its address only 11.4 s after the link had come up. The lookups were not traced | |

## Not traced

A later run had 10,000 `mixed` seeds, and 1,000 of each other kind. None had a duplicate. These failed, and the same test replays them:

| Seed | Kind | Symptom |
|---|---|---|
| 40100163 | `mixed` | A stable address is out for over 12 s although its locator is routed |
| 40100317 | `mixed`, `failed-removals` | A smaller part keeps the prefix |
| 40109939 | `mixed` | A flow loses 14 of 158 packets in a loop during migrations |
| 40100762 | `move-restarts` | A flow to a stable address loses 14 of 380 packets during migrations |
| 40100792 | `move-restarts` | A node leaves a group that needs it, without a fault |
| 40100995 | `move-timeouts` | A flow has no route for 3 of 88 packets during migrations |
| 40100180 | `radio` | A flow has no route for 61 of 464 packets during migrations |
