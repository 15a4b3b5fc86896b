# Forwarding loops without a fault

## Problem

A simulated cold start of three islands of 2,000 nodes on radio links once had a loop of over 1 s. With `max_faultless_loop_s`, three
islands of 600 nodes showed loops of 0.09 to 1.2 s in all of six seeds.

I suspected stale kernel routes and lagging default hops. The long loops had another cause. A division frees slots, and a newcomer takes
one within 100 ms. The paths to the former holder were then still replacing each other. A change of holder bypassed the feasibility check, in both
directions, so two neighbors could each select the other's obsolete path. The loop lasted until the next message crossed their link,
which took up to 1.2 s on a 1 Mbit/s link in a cold start.

## Changes

Each row adds to the previous. All figures are simulated, and give the longest loop of each seed.

| Change | Three islands of 600, 6 seeds | One of 600, 18 seeds | Kernel route writes, one of 600 |
|---|---|---|--:|
| None | 89 to 1,211 ms | | |
| A former holder's path needs the answer to a query | 81 to 1,198 ms | | |
| A node announces the end of its slot's origination, as for networks | 3 to 116 ms | | |
| So does each origin of a group or an export | 0 to 375 ms | 0 to 68 ms, 12 seeds with a loop | 23,008 |
| The route to a released locator is not retained | | none | 24,695 |
| A default hop lags only while it is closer to the coordinator | | none | 19,369 |

The first change fixed the traced case and left the rest. It stays for holders that are killed, which announce nothing. Ended
originations for groups and exports also cut the control packets in hub failures, from 4,588 to 3,336 per node.

A released route that became `unreachable` whenever it differed from the default hop hid the slot's next holder for 1.3 s, after that hop had changed.
The choice is now made once, at the release.

The selection in which a route got worse took an alternative without a query, because the query was numbered only afterwards. A member that
lost its quorum also took the prefix from an adjacent member that was about to lose it. Both now wait for an answer.
