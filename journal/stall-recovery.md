# Recovery after a stall longer than the lease

A kernel stall left 1,129 real daemons with a 20 s lease in 91 networks (`aimed-faults`, seed 415164099).

## What happened in that run

The stall was not a pause. Daemons ran intermittently for about 46 s, and lost over 8,000 adjacencies. About 1,000 of them founded a
network just before their lease ended. The run ended 55 s after the stall, on a saturated host. Waves then took 10 s or more, and
groups kept founding networks, about one a second.

Cutting every link for 33 s gives the same state. Simulated, 1,000 `rooftops` nodes, groups of 8, 4 ms links, one seed:

| Fault of 33 s | Settled, s | Route writes afterwards | Of these, routes between networks |
|---|--:|--:|--:|
| Pause of all daemons | 15.5 | 71,916 | 5,459 |
| Cut of all links | 6.6 | 313,893 | 214,110 |

That is 314 writes for a router with its own kernel, but 21 s for one shared kernel at the 15,000 writes a second of the failed run.

## Defects found by simulated stalls

| Defect | Change | Simulated result |
|---|---|---|
| After a pause, the nodes behind a slow link rejoined across it one by one. Only booting nodes founded a network there | Any node without a locator does so | `mesh-resumes-across-slow-link.json`, 40 seeds: from 4 failures and 89.8 s at worst to none and 8.7 s |
| Replies and consensus kept a slow link's queue at the limit above which relays drop requests. Renewals did not succeed for 12 s, and 16 nodes founded networks | An overdue renewal passes the queue | The same mesh with half of its links cut: from 1 failure in 24 seeds to none in 72 |

Pauses, kills and power losses of 50-100% of the nodes had no violation in 180 simulated runs of about 150 nodes, even before these changes.

With 80 real daemons, the mesh of that scenario settled 2.7 s after the pause. Beside 1,000 other daemons, with RTNL waits of 6 s, it
took 90.7 s and violated three promises.

## Not solved

- With 1,000 real daemons on one host, the cut of all links left 108 networks after 45 s, and violated three promises. No address was
  duplicated. Other jobs shared the saturated host, and the lab's relay was up to 4.4 s behind. We have no run on an idle host or on several.
- Two thirds of the route writes are for networks that exist for seconds. Admitting fewer would cut that load, but flows between
  merging networks depend on those routes. We did not try it.
- A side that merges across a slow link in several pieces can be slow. One of the 72 runs was reachable after 20 s and one network after 82 s.
