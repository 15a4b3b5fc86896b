# What a merge waits for

This continues [merge-hub-load.md](merge-hub-load.md). All figures are **simulated**, unless they say otherwise.

**Changes 1 and 3 were reverted.** A member without a default hop reached the movers only at their old locators until the route arrived, and the model had been weakened to allow that.
They gained nothing at full size. A slow or paused router of the larger network therefore delays the switch again, as under "Before" below. [merge-route-tree.md](merge-route-tree.md) continues.

## Problem

Confirm needed an answer from every router of the larger network, so the slowest one decided. A real merge stayed in Confirm while one host delayed frames by seconds
([peak-merge-repeat.md](peak-merge-repeat.md)). A trace of each wave's slowest branch showed that Confirm also ended 50 to 190 ms after Announce without any fault,
and that two quorum rounds of 35 to 60 ms each were serial.

## Changes

1. **Confirm ends at the destination's coordinator.** Default hops lead there, so only the nodes on that path change from dropping to forwarding. An earlier trial failed on a stale route to the
   position's previous holder, which the grant now rules out. A member in front of a saturated link has no default hop, and nobody on the path can know of it. A full wave therefore still precedes the drain.
2. **The announcement and the switch are published during their quorum rounds.** A successor that lacks the binding never names its grant, so the slot expires. `release.pml` fails if it is withdrawn instead.
3. **The border node originates and confirms the route when it relays the grant.** With 1 alone, Confirm still ended 0 to 190 ms after Announce, because it crosses the mover twice while its hubs are busy.
4. **Notify does not cross the bridge** to a neighbor that was in the large new network first. That answer had waited up to 260 ms behind the destination's routes.
5. **The Announce of a merge waits 1 s for any permit,** instead of 4 s. Routes inside a dead hub's groups never got one.
6. **The removal of an old prefix waits for silent members.** It had skipped them after 1 s, which disconnected the old root while they still had locators in it.
7. **A Switch wave of over 0.5 s does not block the next move.** A root had kept a request waiting for 8 s, since it could add no level until its slowest correspondent had answered. Its gain is not measured.

620 + 600 nodes at peak, `main_settled_s`. In seed 1, the waves took 200 ms longer to cross the bridge after the change, probably for a lost packet.

| Seeds 1 to 4 | Each |
|---|---|
| Before | 1.09, 0.95, 0.80, 1.03 |
| 1 and 2 | **1.19,** 0.81, 0.74, 0.96 |

Change 2 shortens the switch by the round that it hides, 35 to 63 ms. It gains nothing at the announcement, which still waits as long for the destination's routes.

Eight meshes of 967 nodes at peak, cut out around the largest hubs of full-size ones:

| With | Start of the switch, mean | `main_settled_s` | Mean |
|---|--:|---|--:|
| 1 and 2 | 0.85 | 1.31, 0.84, 1.00, 1.17, 0.93, 0.93, 1.10, 1.04 | 1.04 |
| 3 too | 0.82 | 1.13, 0.91, 1.08, 0.98, 0.84, 0.91, 1.02, 0.98 | 0.98 |

Changes 4 to 7 were not timed by themselves.

**The gain does not carry over to full size.** Five seeds of 2,500 + 1,200 nodes settled after a median of 1.25 s before and 1.30 s after ([the third series](peak-merge-third-series.md)).
The guess that the cut-out meshes represent it was wrong: there, Announce and the last leaves of the largest hub decide. The changes stay for the faults below.

Two merges of 34 + 24 **real daemons,** with 50 and 75% upgraded from 0.3.0, settled after 0.68 and 0.56 s without a violation. They had 11 and 7 undelivered packets, probably from before the first route.

## Slow regions and faults

300 + 280 nodes without CPU limits, one seed each. A region is 25 nodes whose links stall for up to 7 s, 95% of the time. The time is that at which half of the movers prefer their new locator.

| Case | Before | After |
|---|--:|--:|
| A region in the town, off the path to its coordinator | 4.00 | 0.39 |
| A region in the town that delays the grant and its routes | 5.68 | **6.21** |
| A region in the village, two seeds | 2.09, 0.45 | 2.04, 0.42 |
| Disconnections without a fault in those two | 8, 4 | 0, 0 |
| The village's coordinator and largest hub loses power, two seeds | 5.14, 5.77 | 1.89, 2.69 |

The flows of a stalled region's own nodes lose packets with and without the changes. No simulated region stopped a merge for good, also before, so the real failure is not reproduced.

## What failed

| Attempt | Result |
|---|---|
| The grant carries the destination's views, so that Announce need not wait for its routes | The grant took 10 to 40 ms longer on the bridge, and `main_settled_s` changed by -0.28 to +0.09 s. In 2 of 6 runs the coordinator had a locator in groups to which the nodes on the grant's path had not attached yet. So that wait is needed |
| A hub sends its stubs the destination's routes between Announce and Switch | -15 ms on average, and +16 ms together with change 3. Both are noise |
| Change 3 without copied permits for the prefix | The border then waited 270 ms for the permit of a default hop, which cancelled the gain |

Not built: the border node requests the slot together with its order. It would save one round trip to the coordinator, about 70 ms. But a lease must count from a reading of the coordinator's clock,
and each border node would take a slot before the coordinator has accepted an order.

## Harder cases

One run each. The first four are 2,500 + 1,200 nodes at peak before these changes. None had a violation.

| Case | `main_reachable_s` | `main_settled_s` |
|---|--:|--:|
| The reference | 0.38 | 1.28 |
| The busiest links 80% full | 0.24 | 1.40 |
| A third island of 2,000 | 0.23 | 2.85 |
| A bridge of 64 kbit/s | 0.43 | 2.46 |
| NYC Mesh + Freifunk Leipzig at peak, with changes 1 to 3 | 0.31 | 0.96 |
| 580 nodes, the bridge cut at one of 5 instants of the move for 0.5, 1.5 or 12 s; 15 runs, counted from its return | 0 to 0.21 | 0 to 0.69 |

Not run: 28,000 + 12,000 nodes, the larger real graphs, and the acceptance cases at peak.

## Open

Two faults of the drain were left open, and are in [drain-of-a-move.md](drain-of-a-move.md).

## What stands in the way

- **The largest hub.** In three full-size runs it held Announce for 210 to 350 ms, and its leaves switched 130 to 160 ms after nine tenths of the movers. With 123 neighbors it reads 500 messages in that time, and about
  900 routes of the destination, which its routers send because it is late.
- **The bridge from the town,** which carries the grant, the destination's routes and the answers to first contacts within a fifth of 256 kbit/s.
- **A paused hub of the mover** holds the switch until its adjacencies end, 10 to 14 s in five runs. Its kernel answers probes and attracts traffic, but lacks the new prefix, so no earlier switch is safe. The old locators work meanwhile.
- **A part without the mover's quorum** still waits for the hold: 13 s in 1 of 8 runs. Two other runs report `main_reachable_s` of 15 s, because the last identity of a repaired level-1 group has `unreachable` routes for its users for an instant.
