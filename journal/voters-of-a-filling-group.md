# A hub crashes while it admits its leaves

## Problem

To save messages, a hub was the only voter of its new groups until the last leaf had joined. Its crash ended all those groups, and their leaves renumbered again after the hold.
With 0.3.0, whose committees grow at once, they did not.

## Options

| Option | Verdict |
|---|---|
| Committees grow as usual | Not built again. [Seven voters per group](join-backlog.md) were part of 1.2 s in a return of 600 leaves |
| Three voters, chosen while the group fills | Not built. That takes as long as the admission of 96 leaves, so about that many would always be exposed |
| No offer until every group has three voters | Not built. One lost packet would stop the whole hub |
| **Each group admits two leaves, makes them voters, and then admits the others** | Kept |

The first two leaves of a group are still exposed until they vote, as in any new group.

## Results

Real daemons: a hub with 56 leaves and groups of 16 returns after 32 s, is killed 1.5 s later, and starts after 1 s. One run each.

| Daemons | `settled_s` | Changes of locators |
|---|--:|--:|
| All 0.3.0 | 2.4 | 124 |
| Half 0.3.0, half `29eb2dc` | 12.2 | 170 |
| Half 0.3.0, half with this change | 2.7 | 116 |

Simulated: 600 leaves and 400 MIPS, one seed. Each row adds to the previous one.

| Change | `reachable_s` of a return | With a crash after 2 s: changes of locators, of at least 1,201 |
|---|--:|--:|
| Before | 3.7 | 1,422, and a stable address was out for 14.9 s |
| Three voters first | 4.8 | 1,201 |
| The root selects its voters when a child's routes change | 4.4 | 1,205 |
| A leaf joins the offered scopes with its request | 3.8 | 1,203 |

In the second row every group waited for the full timeout of 1 s. The root saw its first candidates only in its node count, which is published late.
