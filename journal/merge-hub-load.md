# The largest hub in a merge

## Problem

At peak load the reference merge settled after 1.8 s, and 58% of that was Announce, with the village's largest hub at 99% of its CPU ([baseline](peak-baseline.md)).
All figures here are simulated, unless they say otherwise.

We logged every message of that hub, which has 114 neighbors, 62 of them leaves. Between 0.2 and 1.3 s of one full-size run:

| Work | Cost |
|---|---|
| The town's 12 routes to gateways, 1.3 kB, sent twice to each neighbor | 110 ms. They also made the first packet on the bridge 40 ms longer, and emptied the pacers of the sectors |
| A request, an offer and a release for each route under the new prefix | About 350 messages, and most of one poll of 110 ms |
| The routes of the town's root, which 52 routers sent to the late hub and then withdrew | 230 ms of reading without a poll |
| One lost packet to a leaf | A first retry after 240 ms on a sector of 20, and later while the hub is late |

Confirm ran in parallel only on paper. The border gave its permit for the new prefix after the coordinator, which waited for the permits of all longer routes, down to the last leaf.

**Callgrind found no hot spot.** Of the hub's 151 million instructions in 1.5 s, 35% built packets, 27% received them, 15% were lookups and 12% permits. A message and its answer cost
about 0.5 ms at 400 MIPS, whatever they say. So the number of messages had to fall.

## Changes

1. **Gateways cross the bridge 2 s later,** if both networks are large and have their own.
2. **The permits of an announced prefix are copies.** No packet goes there yet, so each new route may drop, and a node that drops can give any rank. It gives the ranks of the same route under the old prefix,
   which already fall along each path. Neither the messages nor the rules of the model change.
3. **Announce travels with the view,** and a leaf answers it without the routes of the destination. Confirm follows the mover's links, where it had made trees of 17 hops around late members.
   A hub serves its routers before its leaves, and the first retry on a fast sector comes after 42 ms.
4. **Announce does not wait for stubs.** The hub sends a stub nothing further until its answer has brought the permit, so only that leaf switches late. `move.pml` fails without that rule.
   Notify skips a stub whose link layer has acknowledged the route. In a merge no member needs the destination's routes to answer, and the coordinator publishes the binding only once it can name the prefix.

Cumulative, on three meshes of about 890 nodes that were cut out around the largest hubs of full-size ones. The cold start had no CPU limit. Row 4 also has the link costs that follow the rate.

| After | `main_reachable_s` | `main_settled_s` | From Announce until settled, s |
|---|---|---|---|
| None | 0.28, 0.39, 0.58 | 1.31, 1.82, 1.61 | 0.84, 1.19, 1.01 |
| 1 | 0.23, 0.34, 0.33 | 1.53, 1.84, 2.01 | 0.98, 1.07, 1.43 |
| 2 | 0.23, 0.37, 0.22 | 1.16, 1.15, 1.50 | 0.65, 0.59, 0.75 |
| 3 | 0.23, 0.20, 0.22 | 1.07, 1.28, 1.20 | 0.52, 0.62, 0.53 |
| 4 | 0.23, 0.21, 0.22 | 1.20, 1.12, 1.19 | 0.62, 0.58, 0.59 |

Change 1 helps only the first figure, and 2 gains most. **Change 4 gains nothing measurable in these meshes.** In one full-size seed it took `main_settled_s` from 1.22 to 1.13 s; before it, one leaf had held all others for 0.45 s.
In rows 1 and 2 the gateways still followed at the border's switch, and not after 2 s.

The reference merge at peak, 2,500 + 1,200 nodes, at `2e479f8`. That build also plans the cold start and translates the locators of a block. The earlier medians are from other seeds.

| Seeds 21 to 25 | Each | Median | Before | Target |
|---|---|--:|--:|--:|
| `main_reachable_s` | 0.27, 0.28, 0.22, 0.29, 0.25 | 0.27 | 0.42 | 0.3 |
| `main_settled_s` | 1.15, 1.17, 1.18, 1.28, 1.12 | **1.17** | 1.81 | 1.0 |
| Last old locator removed, s | 3.7, 3.8, 3.7, 4.5, 3.5 | 3.7 | 7.0 | 4 |
| Violations, and undelivered packets | 0 | | | 0 |

Without first contacts, the bridge carried 9.2, 11.6 and 10.9 kB until 380 + 160 nodes had settled. The routes to the gateways now cross it after that time, so they are no longer in this figure.

## What failed

- **One message for a leaf.** The hub needs the leaf's permit for the new locator, since the leaf would return such a packet until it has that address. A leaf that preferred the locator at once would be unreachable for a round trip.
- **Deferring the destination's routes until the switch.** With a limit of 0.4 s, their flood began just before the switch in both full-size runs, which settled after 1.41 and 1.39 s. With 0.9 s, the time from Announce until settled was
  0.54, 0.63 and 1.26 s, against 0.60, 0.69 and 0.99 s without. A member with 0.3.0 would wait for the whole limit. Commit `8b59bea` has it.
- **Pausing a stub that had an earlier view.** It lacked the view of the destination, could not answer, and got none while it was paused. A cold start took 33 s instead of 2.
- **Copying a route that appears later.** An export dropped its packets for 0.5 s after its node had answered Announce, and the mover switched meanwhile.
- **Waiting for a copy as for an outdated route.** The routes to a dead hub then held Announce for 4 s. A confirmation now skips the first permit of a suspect route.

## A hub that fails

The village's largest hub loses power 0.3 s after the bridge comes up; 300 + 280 nodes at peak, counted from the bridge.

| Seeds 81 to 88, at `2e479f8` | Each | Median | Target |
|---|---|--:|--:|
| `main_reachable_s` | 0.18, 0.84, 0.81, 1.07, 0.98, 1.23, 1.62, 2.20 | **1.03** | 1 |
| `main_settled_s` | **Over 17,** 5.8, 2.2, 1.9, 3.3, 5.4, 3.3, 2.3 | 3.3 | 4.3 |

In seed 81 the hub was the only link of the bridge's end. In seeds 82 and 86, Announce took 4 to 5 s; that suggests a route that still waits for `kMaxReplacementDelay`, and is not traced.

A dead coordinator is replaced 1.0 to 1.2 s after the fault, since elections already count from the suspicion. A dead voter had stayed until its adjacencies ended, and is now replaced after 1 s of suspicion.
The border repeats its order when its path to the coordinator changes.

**A part without the mover's quorum still waits for the end of its adjacencies and the hold.** Its routes work meanwhile. Acting on the suspicion would move it piece by piece across the bridge, and a paused hub would
leave the slow link inside a low-level group for good. Not built. Nor does a new root yet start with more than one voter.

## The acceptance cases at peak

`bench/run-acceptance --load-profile peak --nodes 100 --quick --seeds 2` met 18 of 30 cases. Only `nearly-full-rooftops` had violations: queues overflowed, in a mesh with links of 1 Mbit/s and flows of 400 packets/s.
The others missed the share of identities or the stretch (9 cases), or a count of moves or faults (2). We ran neither the light profile beside it nor 1,000 nodes, so these misses may be those of the small size.

## What stands in the way

In a full-size run that settled after 1.39 s, the coordinator was 9 hops from the bridge:

| Until | ms | Waits for |
|---|--:|---|
| The order arrives | 170 | The handshake, and 9 hops |
| The grant arrives | 320 | 18 hops, the bridge twice, and 64 ms in a hub of the town that was flooding the new route |
| The binding is committed | 60 | A quorum round |
| Announce and Confirm end | 420 | A flood at 12 to 25 ms per hop, since each node derives its routes before it forwards; 140 ms at the hub; the echo |
| The switch is committed | 65 | A quorum round |
| The last node has switched | 350 | The same flood, and the hub's queue of the destination's routes |

## Next steps

| Step | Expected gain |
|---|---|
| The border node asks for the slot together with its order | One round trip to the coordinator, 0.05 to 0.12 s |
| The first message to a member has the destination's routes, by group ID instead of by handle | One of the hub's two exchanges, about 0.15 s |
| The grant carries the route | Up to 0.1 s, where Confirm ends after Announce |
| Trace the Announce of 4 s after the failure of a hub | 3 s in a quarter of those runs |
| A new root starts with the voters of the old one | The 11 s after the death of its founder |
