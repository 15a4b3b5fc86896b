# Open failures of the fault campaign

**Found by** 21,000 fresh **simulated** `mixed` seeds. They are traced, and no fix has been tried. `test_open_replay_lacks_its_symptom` replays them as expected failures.

| Seed | Symptom | Cause | Obstacle |
|---|---|---|---|
| 30106553 | In the repair of a closed root, a probe is dropped in a gap of 125 ms | The nearest origin of an export moves away. The export is lost for the hold time, and its drain ends sooner. Meanwhile each part that has moved originates the network at the same cost | Keeping the export through the hold can loop |
| 30107919 | A part of one node keeps a prefix that a larger part has left | Four nodes entered a new, empty group 40 ms before it was cut off. Its parent still had a count of 0, and missed nobody | Treating an unknown count as large would close a parent whenever the founder of an empty group fails |
| 30108532 | A detour still connects a group after 60 s | A node and all its neighbors restarted during a split. The node had the exports of that group in its kernel, and took them for the routes of a member | The kernel's routes do not show which are exports |

## Not traced

A later run had 10,000 `mixed` seeds, and 1,000 of each other kind. None had a duplicate. These failed, and the same test replays them:

| Seed | Kind | Symptom |
|---|---|---|
| 40100317 | `mixed`, `failed-removals` | A smaller part keeps the prefix |
| 40109939 | `mixed` | A flow loses 14 of 158 packets in a loop during migrations |
| 40100792 | `move-restarts` | A node leaves a group that needs it, without a fault |
| 40100995 | `move-timeouts` | A flow has no route for 3 of 88 packets during migrations |
| 40100180 | `radio` | A flow has no route for 61 of 464 packets during migrations |
