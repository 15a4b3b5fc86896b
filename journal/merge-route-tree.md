# The routes of a merge follow a tree

This continues [short-confirm.md](short-confirm.md). All figures are **simulated**, one run each, unless they say otherwise.

**The released merge takes 1.21 s, and is slower than with the short Confirm (1.10 s).** The changes below shorten Announce and the tail, but the full Confirm costs more. The gain in the abridged scenario did not hold in [the whole one](#the-unabridged-scenario).

## Method

The reference merge, 2,500 + 1,200 nodes at peak, fresh seeds 10101 to 10105, with `--unlimited-cold-start`. To fit the machine, the bridge comes up 6 s after the cold start instead of 20 s, the flows start
within 3.5 s, the town's nodes have no flows to the Internet, and the run ends 1.7 s later. On seed 10101 with a bridge at 14 s and all flows, the build without these changes settled after 1.14 s, against 1.19 s in this form.
Builds that log every wave or message pay simulated CPU time for that, so they compare only with each other.

## Problem

A log of the village's largest hub, which has 59 routers and 65 leaves, showed it reading for 265 ms without a poll: 581 messages of its routers, with 221 kB and 1,318 routes.
The destination had only 11 routes. But the hub's summary subscribes to all its routers at once, each path has about 15 hops, and they keep changing while the flood converges. Announce waited for all that.

## Changes

1. **The destination's routes follow the tree of the mover's anchor routes** for 2 s. Only a link's first exchange is deferred, so no neighbor keeps a stale route, and a member with 0.3.0 still gets them during Announce.
2. **The members keep their route to the new /80** for that time. The nodes on the grant's path had originated it, and that change was flooded just ahead of Announce.
3. **A hub answers Announce before it sends those routes** to its 40 children in the tree.
4. **Confirm skips a leaf that has no routes of the new root yet.** It had skipped a leaf before that attached, and once it had the routes, but not in between.
5. **The view of the switch is sent twice.** After 1 to 4, the last one or two leaves switched 160 to 210 ms after nine tenths: the hub repeated their lost packet only after it had read 220 answers.

| Seeds 10101 and 10102, logging builds | Announce ends | Switch | 90% prefer | `main_settled_s` |
|---|---|---|---|---|
| Full Confirm, nothing else (10101 only) | 0.95 | 0.95 | 1.03 | 1.19 |
| 1 and 2, with fewer summaries | 0.78, 0.90 | 0.84, 0.90 | 0.93, 1.00 | 1.03, 1.09 |
| 1 to 4 (10101 only) | 0.68 | 0.84 | 0.94 | 1.10 |
| 1 to 4, and both attempts below | 0.68, 0.85 | 0.79, 0.85 | 0.89, 0.95 | 1.10, 1.11 |

Change 4 by itself took the switch of one cut-out mesh of 967 nodes from 0.98 to 0.85 s. Changes 1 and 2 were not separated at full size. Change 5 shows in the time from 90% to the last node, below.

| Seeds 10101 to 10105 | `9dca5f8`, with the short Confirm | Median | Full Confirm, and 1 to 5 | Median |
|---|---|--:|---|--:|
| The grant arrives | 0.35, 0.39, 0.48, 0.36, 0.36 | 0.36 | 0.38, 0.41, 0.38, 0.36, 0.45 | 0.38 |
| Announce lasts | 0.49, 0.55, 0.29, 0.41, 0.33 | 0.41 | 0.33, 0.44, 0.26, 0.32, 0.29 | 0.32 |
| The switch begins | 0.88, 1.00, 1.04, 0.88, 1.00 | 1.00 | 0.84, 0.90, 0.96, 0.86, 1.11 | 0.90 |
| 90% prefer | 0.98, 1.08, 1.14, 1.00, 1.10 | 1.08 | 0.95, 1.02, 1.07, 0.99, 1.21 | 1.02 |
| From there to the last | 0.16, 0.19, 0.12, 0.03, 0.07 | 0.12 | 0.05, 0.06, 0.04, 0.05, 0.02 | 0.05 |
| `main_settled_s` | 1.14, 1.27, 1.26, 1.03, 1.17 | **1.17** | 1.00, 1.07, 1.11, **1.04, 1.23** | **1.07** |

No run had a violation or an undelivered packet. **The target of 1.0 s is missed,** and two seeds are slower than before. The new build also had that day's other changes to routing and joins.

Ten runs of 300 + 280 nodes with the new build had no violation: six in which the village's largest hub loses power during the move, and four with a cut of the bridge.
Four of the six settled after 1.4 to 2.0 s. Two took 13 and 15 s, like the runs without a quorum and with a repaired group in [short-confirm.md](short-confirm.md#what-stands-in-the-way); they were not traced.

## The unabridged scenario

`generate merge --load-profile peak --duration-s 25.5`, fresh seeds 10201 to 10205, with `--unlimited-cold-start`. Both builds had link-time optimization, and no run had a violation or an undelivered packet.

| | `9dca5f8`, with the short Confirm | Median | `d11a6ee3` | Median | Target |
|---|---|--:|---|--:|--:|
| `main_reachable_s` | 0.24, 0.39, 0.24, 0.21, 0.24 | 0.24 | 0.20, 0.22, 0.22, 0.24, 0.23 | 0.22 | 0.3 |
| Announce lasts | 0.39, 0.33, 0.41, 0.43, 0.36 | 0.39 | 0.38, 0.27, 0.30, 0.35, 0.34 | 0.34 | |
| Confirm ends later by | 0.04, 0, 0, 0, 0 | 0 | 0, 0.22, 0.23, 0.26, 0.15 | 0.22 | |
| From 90% to the last node | 0.05, 0.13, 0.05, 0.10, 0.11 | 0.10 | 0.08, 0.05, 0.05, 0.02, 0.07 | 0.05 | |
| `main_settled_s` | 1.16, 1.06, 1.10, 1.14, 1.00 | **1.10** | 1.09, 1.21, 1.22, 1.25, 1.07 | **1.21** | 1.0 |
| Last old locator removed, s | 3.8, 3.5, 3.6, 4.0, 3.5 | 3.6 | 4.2, 3.9, 3.7, 4.0, 4.0 | 4.0 | 4 |
| 100 first contacts, s | 1.85, 2.43, 2.04, 2.39, 2.12 | 2.12 | 2.17, 1.73, 2.18, 1.94, 2.03 | 2.03 | 2 |

So the short Confirm did gain time on these seeds, unlike on 9201 to 9205. Without the wait for Confirm, the new build would settle after 0.93 to 1.09 s, with a median of 0.99.
The full Confirm without changes 1 to 5 was not run here, so their gain in this scenario rests on the rows for Announce and the last node. The old locators go 0.1 to 0.5 s later; the deferred routes, which flood 2 s after the attachment, may add to that.

One merge of 44 + 40 **real daemons,** half of them 0.3.0, had no violation and lost no packet. It settled after 3.5 s on a host whose CPU was saturated.

## What failed

| Attempt | Result |
|---|---|
| The town's members exchange the routes of their new root along a tree too | With the next attempt, the switch of seed 10101 began 57 ms sooner. On five cut-out meshes it changed `main_settled_s` by -0.08 to +0.06 s, and it would slow every new level |
| The order attaches its relays to the destination | The wait for the destination's routes fell by 16 to 20 ms, and the grant came up to 27 ms later |

A wrong guess was that the border node waits a round trip of the bridge for those routes. It attaches with its order already.

## What stands in the way

- **Confirm,** which ends last in eight of the ten seeds, 50 to 320 ms after Announce. It crosses the bridge twice, and the town's largest hub is still reading the routes of its new root: 890 messages with 1,720 routes until 0.59 s in seed 10101.
- **The grant and its routes,** 0.41 to 0.50 s of the 1.07 s. The limit of the whole merge is 0.55 s.
- **The flood of the switch,** 0.12 to 0.18 s. A hub sends each leaf the destination's ten routes with it, of which seven lead to voters.

The next step is a Confirm through all members that the border node starts when it relays the grant, about 0.1 s before the view returns to it. That keeps the guarantee. The route that it originates
must end with the grant, not after a fixed time: in `mixed` seed 92003294 the earlier one outlived the slot, and dropped the packets of its next holder.

## The other targets

| Target | State | What stands in the way |
|---|---|---|
| A hub of the village loses power: 1 and 4 s | In six runs of 580 nodes, routes returned after 0.2 to 1.3 s, and once after 15 s. Four settled within 2 s | A part without the quorum waits for the end of its adjacencies and the hold, since a paused hub looks the same |
| The acceptance cases at peak | `--nodes 300 --quick`, seed 10221: 21 cases ran before the time ended, and 14 were met. None had a violation | Four miss the stretch (1.36 to 1.58, against 1.25), one the share of identities (7.7%, against 5), and `nearly-full-surge` settled after 14 s, against 10. `exhaustion` reported none of its 6 refusals. None is traced, and the light profile was not run beside them |
| 28,000 + 12,000 nodes | Not run | 3,700 nodes take the simulator 220 CPU seconds for 10 simulated seconds, so it needs at least 40 minutes of CPU time and 8 GB |
| The larger real graphs | Not run | |
