# The merge at peak load

## Problem

With CPU time and the peak profile, 0.3.0 settled the reference merge in 4.4 s ([baseline](peak-baseline.md)), against a limit of about 0.5 s.
All figures here are simulated, unless they say otherwise. A change of the core redraws a run, so single seeds vary by about 0.1 s.

## The critical path

We logged each message on the bridge, and the arrival and the answer of each wave at each node. This is 400 + 200 nodes at peak, with 100 first contacts,
after changes 1 to 4 below:

| Until | ms | Waits for |
|---|--:|---|
| The order reaches the village's coordinator | 128 | The handshake, 1.5 round trips |
| The town has added a level | 97 | The bridge, and a quorum round |
| The grant arrives | 152 | The bridge. About 70 ms are probably its queue of lookups |
| The binding is committed | 44 | A quorum round |
| Announce and Confirm, in parallel | 332 | Announce: one leaf with 3% loss, for one retransmission timeout of about 150 ms. Confirm: 289 ms, of which 129 are the bridge and 121 the town |
| All prefer the new locator | 127 | A quorum round and a flood |

The largest delay of 0.3.0 was not in the move. The first contacts used up the bridge's budget, so routes and waves waited 0.7 to over 4 s
(500 + 250 nodes, three seeds). A gateway also verified one signature for each of its homes before it read the view, which took 1.5 s.
Lookups now have their own queue, and updates carry a MAC.

## Changes

1. **The new root grants the request that caused it.** Its founder is its first coordinator, so it passes the request on in the same pass. The reply names the group.
   A sender that runs 0.3.0 is still redirected. One grant ID can now reach two groups, which `lease.pml` checks with `SEPARATE_GROUPS`.
2. **The border node attaches to the new root before it exists.** Its ID follows from the network ID. Without this, change 1 moved most of its round trip
   from Commit to Attach. Members now follow a neighbor into a new root only once that neighbor is ready.
3. **Confirm skips stubs,** and so does the Switch wave of a new level. See below.
4. **The drain overlaps the Switch wave.** It lasts until 2 s after the switch and 0.5 s after the wave, plus the transit time.
5. **A new level wakes no leaf.** While a node attached to the new root, its ancestry was incomplete. Its summary lost the network ID and got it back,
   and each leaf then exchanged routes with its hub, just when Confirm needed that hub.

Cumulative, 250 + 150 nodes at light load without CPU time, seeds 21 to 26:

| After | `settled_s` | Median | Old locators removed, s |
|---|---|--:|---|
| 0.3.0 | 0.78, 0.60, 0.57, 0.84, 0.65, 0.79 | 0.72 | 3.9, 3.7, 3.9, 4.1, over 6, 3.6 |
| 1 | 0.52, 0.57, 0.58, 0.62, 0.45, 0.62 | 0.57 | 3.3, over 6, 3.5, 5.3, 3.3, 3.8 |
| 2 | 0.44, 0.54, 0.58, 0.56, 0.39, 0.53 | 0.54 | 3.6, 3.5, over 6, 5.2, 5.1, 3.6 |
| 3 | 0.45, 0.52, 0.42, 0.64, 0.55, 0.51 | 0.51 | 3.1, 3.5, 3.3, 5.3, 3.8, 3.9 |
| 4 | The same | 0.51 | 2.9, 3.0, 2.9, 3.8, 3.0, 3.0 |

The build of row 2 also has the slower probes of leaf links. The gains of 2 and 3 are within the noise at this size. With CPU time, 3 changed four seeds by 0 to -0.08 s.

Change 5 by itself, 380 + 160 nodes at peak, seeds 91 to 98:

| | `settled_s` | Median |
|---|---|--:|
| Before | 1.57, 1.19, 0.96, 1.07, 0.74, 0.96, 1.02, 1.01 | 1.02 |
| After | 1.46, 0.95, 0.90, 0.98, 0.73, 0.91, 0.85, 0.80 | 0.90 |
| With the permits of routing, seeds 92 to 95 | 1.05, 0.93, 1.19, 1.06 | 1.05 |

One run of 2,500 + 1,200 nodes at peak, before change 5 and the permits, was reachable after 0.36 s and settled after 1.40 s, and lost no packet.
The order took 0.29 s, Commit 0.35 s, Attach 0.13 s, the waves 0.39 s and the switch 0.24 s.
[Five other seeds](peak-baseline.md) with both took 1.6 to 1.9 s, and removed the old locators after 5.6 to 9.3 s. Their Announce waits for the CPU of the village's largest hub.
The gains at a few hundred nodes therefore do not carry over: smaller islands have no such hub.

## Which leaves a wave may skip

Omitting Confirm, and confirming only the path to the coordinator, both lost packets in earlier trials. A leaf, however, forwards all its groups to its hub, with three exceptions:

| Exception | How the hub knows |
|---|---|
| The link is saturated, or the leaf is the coordinator | It then asks for exports |
| It may become the coordinator before the hub hears of it | It is a voter |
| It still has an `unreachable` route for the previous holder of the position | Only the destination's coordinator knows. Its grant says whether the position has been vacant for 15 s |

`models/move.pml` fails without either of the last two.

Announce still waits for leaves. Otherwise a member could prefer its new locator before a leaf accepts packets to its own. From the small meshes we expected at most 0.15 s of skipping them,
and left it. That was the wrong guess: at full size, the leaves of one hub take 0.45 s.

## Old locators

They stay until the Switch wave has ended, and that waits for the slowest correspondent of any mover. With 340 + 160 real daemons of 0.3.0 on a saturated host, the switch came after 1.1 s and the removal after 5.2 to 5.9 s,
of which 2.5 s are the drain. We did not reproduce the 10 s of 3,700 real daemons, and did not trace the simulated runs of over 5 s above.
With 400 + 200 nodes at peak, three seeds now take 3.3 to 3.5 s.

## A hub that fails during the merge

The village's largest hub loses power 0.3 s after the bridge comes up.

In 3 of 8 runs with 620 + 580 nodes, the request or the grant had a source route through that hub. Every retry used the same route until Commit timed out, and the merge was unfinished
4.7 s after the fault. The border node repeats its order along current routes, so the request now takes the path of the latest order. Those runs settle 1.6 to 1.7 s after the fault.

With 300 + 280 nodes at peak, seeds 81 to 86, counted from the bridge:

| | `main_reachable_s` | `main_settled_s` |
|---|---|---|
| Before the permits | 0.2, 13.4, 5.6, 0.8, 6.1, 13.7 | 15.8, 13.4, 5.6, 2.5, 6.1, 13.7 |
| With them | 0.3, 1.2, 2.4, 0.9, 1.2, 14.7 | Over 16, 2.3, 2.4, 3.2, 2.8, 14.7 |

Nine in ten movers of the last five seeds prefer their new locator within 3.1 s. A wave waits 1 s for a suspect neighbor. Two causes of a longer time remain:

- **The main part has no quorum of the moving group,** because the hub cut the bridge's end off (seed 81), or took most voters with it (1 of 10 runs that powered off the coordinator).
  Addressing acts only once the adjacencies have ended, after 9.5 s, and then holds for 3 s. Such a part would renumber anyway, so it could act on the suspicion.
  It would first have to unite in a new network, though, or the bridge would end up inside a low-level group, and its other nodes would take that small network for no reason to end their hold. Not built.
- **The repair of the hub's level-1 groups,** 13 s later, restarts the clock. That is probably the cause in seed 86. Before the permits, a node that had just removed its last locator in the failed group had no route to another part of it for 0.03 to 1.4 s.

## Next steps

[merge-hub-load.md](merge-hub-load.md) continues from here.
