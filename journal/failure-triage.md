# Triage of campaign seeds and churn storms

All figures are simulated. This continues [repair-deadlines.md](repair-deadlines.md).

## Problem

Single seeds failed at rates too low to show which mechanism mattered. We therefore ran fresh workloads at 6f19f91 first, and classified the failures.

| Workload | Checks | Failed |
|---|---|--:|
| `mixed`, from seed 5,300,000 | Default | 1 of 10,000 |
| `move-timeouts`, `move-restarts` and `radio`, from the same seed | Default | 5 of 2,000, 2 of 2,000, 0 of 400 |
| The audit's schedules, from seed 53,000 | Default | 1 of 600 |
| Churn storms at rate 1,000 on Freifunk Leipzig, and on NYC Mesh | Strict | 4 of 40, and 1 of 3 |

We expected the 60 s limit to break in the storms. It never did. They failed by routes to unpublished networks, and by single lost packets.
In the latter the checker reported a delivered walk, and we suspected the pacer. The trace event `queue_overflow` and the packet sizes showed
another cause: directory datagrams for a removed locator circled in a loop of withdrawn routes, 127 times each, and filled a 16 Mbit/s link for 3 s.

## Changes

Each gain compares builds that differ only in that change.

| Failure | Broken rule | Change | Gain |
|---|---|---|---|
| `move-timeouts` 5310405, 5310730, 5311886: traffic stopped 2 to 4 s after a daemon had resumed | A working link carries routes (I7). Stalls counted as flaps, and the damping outlasted the withdrawn routes | An adjacency that ends while the neighbor's kernel answers is no flap | 58 of 72 replays failed; now none |
| `move-timeouts` 5110098, 5300513, both shrunk: a split lasted over 60 s | A hold resets only after 10 s of connection. The 9.5 s until a paused neighbor is dropped counted as connection | A connection ends when its link falls silent | 34 of 48 replays; now none |
| `mixed` 4015568: a lasting detour | Only a later identity is a detour. This one attached 20 ms before the loss, and clock drift reversed that order within 6 s | The first notice of a loss decides | 4 of 300 replays; now none |
| Audit schedule 43002: a lasting detour | Some member reports the time of the loss. The only one next to the cut lost power before its adjacency ended | A loss dates from the suspicion of the quorum that preceded it | The same run now finds the detour, and passes |
| `mixed` 7045: a detour every 5 s, each with a short loop | A notice expires. Members failed for a moment until they had bypassed the detour, which renewed their loss | A detour fails a member only after 0.7 s, as a lost quorum does | From 9 detours to 4 in the same run, which passes |
| `mixed` 6032: the missing nodes fell from 6 to 5 at a hand-over | Joiners hide no loss | The committed baseline includes the counted joiners | Unit test only |
| Leipzig storm 130: a former network was disconnected for 4 ms | Locators go before their routes. A part that had missed the removal wave dropped both, hop by hop | It routes the prefix for 0.5 s more | A constructed scenario no longer disconnects |

Some replay files did not reproduce their failure. The merge probes start with the last event of a scenario, which in a replay can be an aimed
fault. `max_merge_time_s` now names the original event.

## Fresh runs afterwards

These ran once at 1a55342, with the strict checks. That commit also has the changes to joins, routes and the directory of the same period.

| Workload | Failed | Failures |
|---|--:|---|
| `mixed`, from seed 5,400,000 | 6 of 10,000 | A stable address: 5400287, 5401754, 5407957, 5408339. No locator for 12 s: 5401563. A detour: 5405114 |
| Storms 201 to 217 on Leipzig, and 201 to 203 on NYC Mesh | 2 of 20 | Leipzig 207 and NYC 201: a flow lost one packet in a short migration window |

## Rejected

| Idea | Reason |
|---|---|
| Subtract the possible drift from each notice | It would always miss a detour that attaches within milliseconds of a silent cut |
| Count a suspicion itself as a loss | A false one could then renumber nodes (I8) |
| A daemon that stalls repeatedly advertises the cost of a failed part | On an overloaded host, it would renumber nodes whose traffic flows |

## Renumbering that remains

| Case | Nodes | Cause |
|---|--:|---|
| `one_kill_renumbers_all.json` | 23 | The killed node is a cut vertex, and leaves parts of 11, 10 and 2. The 11 cannot tell that from a cut with 13 nodes behind it, so the 60 s promise forces them to move |
| `redundant_hub_renumbering.json` | 65 | The hub itself, and the 64 leaves whose group only it connected, for longer than any hold can last. An earlier identity at the other hub would be redundant, and a later one a detour; the checks forbid both |
| | 31 | The 129 other nodes do not fit into the two remaining groups, and a division moves half of one. This is not forced. A sibling for the joiners alone would avoid it, but would spend a slot of the parent on as little as one node. We did not try that |

## Left open

| Failure | Cause | Design to try |
|---|---|---|
| `tests/campaign/open/alternating-pauses.json`, after `move-timeouts` 5300402: a split lasts over 60 s | Two daemons on one path never run at the same time. Each adjacency is down for only 2 s in 15 s, which neither ends a hold nor leaves time to found a network | Count the silence towards the age of the fault, and found without a delay beyond 50 s |
| `move-timeouts` 5311412: the same | Members run for 3 ms in 8 s and keep their adjacencies, so each wave of the repair takes 15 s or more | A repair's waves skip a stalled member, and the old slot then expires |
| `move-timeouts` 5312659: the smaller part kept the prefix | Paused voters delayed the closure, and the successor began the hold again | Commit the end of the hold with the baseline |
| `tests/campaign/open/neighbors-restart-with-detour.json`, `mixed` 5405114: a lasting detour | A node and all its neighbors restart together, so nobody knows that it had left the group, and it counts as a former member | Store the memberships with the restart hint |
| Leipzig storm 207, and probably NYC 201 | Directory datagrams still fill a queue while they loop | Send them with a hop limit near the path length, instead of 255 |

## Three further rounds

Each round is 10,000 fresh `mixed` seeds, on their first run. Every failure was of `traffic_continuity`.

| Commit | First seed | Failed | Fixed afterwards |
|---|--:|--:|---|
| 1d3b5fc | 8,000,001 | 7 | A join that stalled with an inherited locator; a clone that succeeded a running node |
| 836fcd1 | 8,100,001 | 6 | 8101718: a carrier loss made a node a leaf. It asked for no exports, so its stale route over the failed link lasted 4 s. The outage is now 0.06 s |
| ce6a469 | 8,200,001 | 6 | None |

The other five of the second round are shrunk in `tests/campaign/open/mixed-*.json`. In 8102266 a node had no locator for 12.4 s, probably because the networks of many
isolated leaves lengthened its join timeout. We did not trace the rest. Most are losses at a stable address while its locator is routed, over paths of eight or more hops.

Our hypothesis is that a drain ends on a timer, while an update to a correspondent is still being lost or delayed. The design to try is to keep the old
locator until every active correspondent has acknowledged the new one, bounded only by the lease, and to pace those datagrams.
