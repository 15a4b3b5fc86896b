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

## Routes to networks that have ended

We guessed that too many networks were admitted. The record of a real run showed otherwise: 1.13 of 1.39 million writes of /80 routes came after the
network's last address change, for up to 40 s. A withdrawal on a saturated host takes longer than the hold time of 150 ms, so stale paths kept returning.
The hold time now grows with repeated losses.

One run each of 1,000 real daemons (`rooftops`, seed 9101, groups of 8, a 20 s lease), 45 s after a cut of all links for 33 s. Other jobs shared the host,
and every run saturated it. No address was duplicated.

| Links | Hold time | /80 writes | Reachable, s | Networks | Violations: groups, traffic, routes |
|---|---|--:|--:|--:|--:|
| 4 ms | Fixed | 1,392,000 | never | 13 | 7, 180, 509 |
| 4 ms; the relay was up to 4.6 s behind | Growing | 807,000 | 21.7 | 6 | 2, 67, 130 |
| No delay | Growing | 157,000 | 10.1 | 1 | 1, 0, 0 |

Three simulated meshes of 400 nodes with delays of up to 150 ms had 14 to 25% fewer /80 writes.

A lost route like that of the last row also occurred in the simulator. Two of 8 seeds failed, and each passes after its change:

| Cause | Change |
|---|---|
| A node was draining its slot in a group that then moved. The resulting locator made it reachable from more nodes for 2 s | A draining binding gives no new locator |
| A group had more than 16 prefixes, and its members dropped the oldest at different times | The limit is 64 |

Raising the limit of 128 required networks to 512, our first guess, changed nothing.

## Ended originations

A growing hold time only damps stale paths. Now each period in which a node originates a network has a number. When it ends, or its cost rises,
that number follows the paths, and no node switches to one that carries it. A current path stays, so a hand-over between origins loses no route.

We rejected two alternatives on paper. A check with the origin before each switch is quadratic in the depth of the rerouted subtree.
A bit that marks a checked path can circulate ahead of its withdrawal.

In the first 35 s of the three simulated meshes, /80 writes after a network's last address change fell from 50, 35 and 46 thousand to 24, 22 and 31.
The real run with 4 ms links then wrote 446,000 instead of 807,000, and settled into one network after 28 s. It still saturated the host: the relay was up to
3.9 s behind, 6,228 probes were answered late, and there were 5,847 violations. Its cold start took 31.6 s, before [parallel founding](parallel-founding.md).

## Not solved

- A side that merges across a slow link in several pieces can be slow. One of the 72 runs was reachable after 20 s and one network after 82 s.
