# The exports of a valley without an owner

Figures are **simulated** unless they say otherwise. "Before" is the routing of `9dca5f85`.

## Problem

In the power loss of `three-valleys` with 6,000 nodes, a valley loses its quorums at every level. Its members export about 400 locators into the root's scope or the global one, across both bridges of 256 kbit/s.
Every Notify wave followed that queue, so all 28 repairs of blocks took their full 15 s, and 280 nodes founded networks meanwhile.

I took the bridge for the limit. **The limit is the pacer,** which gives a channel of 256 kbit/s a burst of 12 kB and then 3.2 kB/s. A route with its path has about 170 bytes, so a bridge passes 20 a second,
and 400 exports take 20 s. The channel could compress, but did so only once its round trip exceeded 100 ms, which the pacer prevents.

## Options

| Option | Verdict |
|---|---|
| A. **Exports go last on a slow link, and no wave waits for them** | Kept. It begins with 8 pending routes, so a small split behaves as before. Withdrawals keep their priority |
| B. Notify waits only for its own /80 | Not built. A covers it, and the voters' routes too |
| C. A slow link withholds exported locators until a node beyond it requests them | Built, not kept. See below |
| D. A part with most children exports the group | Not built. Dead children count against every part |
| E. The parts of a group without a quorum elect a provisional owner | Not built. See below |
| F. A limit on the exports of a slow link | It breaks reachability |
| G. **A backlogged slow link compresses** | Built in `a285348f`, and reverted, because [all four full-size runs with it stalled](three-valleys-after-repairs.md). It takes three lines, and serves every kind of route. It needs a measured rate, since a stalled host looks like a slow link, and the pacer protects that host |

**E** would have halved the locators. In the second real run, 382 were exported, and the largest parts of their level-1 groups had about 180 of them. The valley itself was one part of 1,233 nodes and one of 6, so E would also have kept them off the bridges there.
But the election takes as long as the flood. Either each failover waits for it, or the exports are flooded and then withdrawn. It does nothing for a valley whose level-2 groups are children of the root.

**C** rests on this: a node without an export follows a shorter prefix, so only the origins of those prefixes need it. A node that withheld locators of a level-1 group originated a *notice*, whose cost rose on each link with withheld exports.
An origin that had only such a notice for 1 s originated a *request*, which released them everywhere. That took about 200 lines, and passed its unit tests and the fixed seeds of the campaign as `main` did.

## Results

6,000 nodes with flows, without the [replacement groups](replacement-groups.md). Each cell is one run, of seeds 9101, 9102 and 9103, with old and new alternating on an idle machine.
A time limit ended those of the first and third seed 22 to 27 s after the fault; the second has 35 s. Bytes are those of routing messages before compression.

| | Before | A and C |
|---|---|---|
| Exported locators on the three bridges | 1,137; 59; 1,757 | 413; 60; 421 |
| Routes to voters and anchors there, with notices and requests | 205; 18; 168 | 1,802; 13; 1,140 |
| Permit records there | 2,892; 2,338; 7,265 | 5,628; 144; 3,394 |
| kB there | 340; 72; 432 | **432**; 43; 314 |
| MB on all links of up to 1 Mbit/s | 10.4; 4.4; 7.8 | **17.0**; 3.8; **8.8** |
| Violations; undelivered packets of the second seed | 0; 0 | 0; 0 |

The notices cost as much as the exports that they replaced. Probably the slow links inside the valley withheld too, each with notices of its own; I did not trace that. One notice for each level-2 group might pay, but G made the question less urgent.

| G by itself, three seeds | Before | After |
|---|---|---|
| Cold start of 60 nodes, all links 256 kbit/s, s | 3.9, 4.1, 3.8 | 2.5, 2.4, 2.9 |
| Its busiest link, kB | 57, 64, 57 | 40, 39, 43 |
| Merge of 150 and 100 nodes, `settled_s` | 0.50, 0.51, 0.51 | 0.49, 0.47, 0.52 |

The build before had C and lacked the replacement groups. Neither acts without a fault. A has no full-size figure by itself. In its unit test, a wave follows 8 of 500 exports instead of all.

| 6,000 nodes with flows, seed 9101, one run each | Violations | End of the run, s after the fault | Last renumbering of the repair, s |
|---|--:|--:|--:|
| Replacement groups and A | 6 | 56 | 45 to 50 |
| The same and G, with counters that change the timing | 0 | 63 | 30 to 35 |
| The same and G, with a later change of the repair | 8 | 64 | 38 |

In the first two, the root lost its quorum, and all valleys renumbered. The routers return at 55 s, and no run reached the end of that. The spread of the last two rows is as large as the gain, and none of them has a count of undelivered packets.

**Real daemons,** 6,000 on 40 machines, with the replacement groups and A but without G (`bb8d914b`, one run of 270 s): 115 violations, of which 2 before the return. `2b438fd` had 1,181 in 330 s on other machines, and 41 before the return.
That run does not separate the two changes, and **it did not repeat:** with G and another seed (`d11a6ee3`, 9501), 347 connected nodes founded networks, and 478 remained 75 s after the return. An earlier one on overloaded hosts, with a G that also compressed on unmeasured links, had over 10,000. Both of those bad runs had G, so it is not cleared: it lets more route updates reach routers whose CPU is the limit. Against that, the cold start of seed 9501 had founded 148 networks within 10 s, while its bridge carried only 6 kB/s.

## What stands in the way

- **The flood is still there,** on every link. A and G only keep it from delaying the repair.
- The end of a first exchange passes the background exports too, so a new neighbor can become ready before it has them.
- No small scenario shows the flood. Random power losses among 340 nodes with groups of 16 exported only 50 prefixes, so the directed tests are unit tests.
- Permits have no priorities. They are offered ahead of the exports, released if the route is 0.5 s late, and requested again: 8,049 records on the bridges in 18 s, against 1,495 exports.
- The routes to three dead gateways caused more updates on slow links than the exports: 19,500 in the first 5 s. They have no ended originations, so their paths replace each other. That cause is inferred.
- On real daemons the bridges carried 17 to 31 kB/s of control packets, far above the pacer's rate for routing. Only urgent lookups are exempt from it.

## The 414 violations of the second real run

They name four new /120s whose walks end at node 1651, the coordinator of their level-2 group. The silent default hop of that build is not their cause.
The groups were behind hub 736, which had returned at 230 s. It was at 100% of its CPU from then on, and sent only every 2 to 3 s. Its uplink ended their adjacency at 263.2 s, and 1651 removed the stale routes at 267.8 s.
The hub had meanwhile moved to another level-2 group, so it connected those groups only as an identity. No simulation shows this, since none has reached that point with a saturated hub. The real run of `bb8d914b` had no violation of group connectivity, although that hub was saturated again.

A profile of the routers with 12 or more links, in a valley of 2,800 nodes from the fault until 7 s after the return, is flat. Iteration over trees has 7%, and no function of the daemon has over 2.3%.
Lookups, the link layer and routing have roughly similar shares. At the three largest hubs without a fault, receiving packets leads. A hub therefore needs fewer messages, not a faster function.
