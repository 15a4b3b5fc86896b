# A merge from a crowded segment

**Problem.** 24 routers on one segment of 50 Mbit/s joined a chain of 40. They were reachable after 2.1 s instead of 0.25 s, and [probe-budget.md](probe-budget.md) blamed the spacing of small frames.
All figures are **simulated**.

## Cause

2.1 s is the publication delay. A large network does not route a small one until that has merged or published itself. Without the spacing, the small network had been published
before the link came up, probably because its cold start was slow. The early route was an accident, and the merge then took 7 to 8 s.

The merge is slow because all 552 ordered pairs exchange each route change. The segment carried about 3,000 frames a second for 3 s. Most of the messages had only routes, and over a third of the frames were acknowledgments.

| Option | `reachable_s` | `settled_s` | Undelivered packets |
|---|---|---|---|
| Unchanged | 1.9, 0.3, 2.1 | 1.9, 3.6, 3.0 | 1, 5, 1 |
| No spacing | 0.1, 0.2, 0.1 | 7.9, 8.5, 7.4 | 6, 6, 4 |
| No least spacing | 2.1, 2.1, 2.2 | 2.4, 2.9, 9.2 | 1, 2, 1 |
| And a quarter of the spacing | 2.0, 0.3, 1.8 | 2.0, 1.6, 1.8 | 2, 3, 2 |
| An acknowledgment waits for the next spaced message, if one is pending | 1.9 to 2.2 | 1.9 to 5.0 | 0 to 22 |
| It waits until the end of the current spacing | 2.1 to 2.2 | 2.5 to 8.1 | 2 to 14 |
| **It waits for a whole spacing** | 1.7 to 2.1 | 1.7 to 2.8 | 0 in 4 seeds |
| **And the border router publishes at once; urgent lookups are not spaced** | 0.33 to 0.42 | 1.7 to 2.4 | 1 in 6 seeds |

Only neighbors that send beacons get late acknowledgments. A station that hears only its access point would retry after 20 ms.

Publishing at once needs 12 routers of the small network with beacons next to the border router, and a large network on the other side. Publishing every small network at once was not built:
crowds of them would take the mesh's admissions.

## What remains

Waves are still spaced, since they follow the routes in one stream. A merge within 0.5 s needs a router to skip the neighbors that hear its next hop themselves, which it does not know today.
