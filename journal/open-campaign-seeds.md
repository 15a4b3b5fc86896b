# Open failures of the fault campaign

**Found by** 21,000 fresh **simulated** `mixed` seeds. They are traced, and no fix has been tried. `test_open_replay_lacks_its_symptom` replays them as expected failures.

| Seed | Symptom | Cause | Obstacle |
|---|---|---|---|
| 30107919 | A part of one node keeps a prefix that a larger part has left | Four nodes entered a new, empty group 40 ms before it was cut off. Its parent still had a count of 0, and missed nobody | Treating an unknown count as large would close a parent whenever the founder of an empty group fails |
| 30108532 | A detour still connects a group after 60 s | A node and all its neighbors restarted during a split. The node had the exports of that group in its kernel, and took them for the routes of a member | The kernel's routes do not show which are exports |

## Not traced

A later run had 10,000 `mixed` seeds, and 1,000 of each other kind. None had a duplicate. These failed, and the same test replays them:

| Seed | Kind | Symptom |
|---|---|---|
| 40100317 | `mixed`, `failed-removals` | A smaller part keeps the prefix |
| 40100792 | `move-restarts` | A node leaves a group that needs it, without a fault |
