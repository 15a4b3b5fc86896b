# Deciding a split by a census

The census was later removed: see [hold-and-baseline.md](hold-and-baseline.md).

All figures are simulated. Any change to the core draws the groups again, so single seeds are not comparable between rows.

## Problem

The independent audit and the ageing run broke `group_connectivity` in two ways: a smaller part kept the prefix, or a split
group was reconnected and nobody renumbered. 10,000 campaign seeds showed neither, because a trial has few faults and the
checker recognized a detour only by the daemon's `detour` event.

We made the checker treat any identity that enters a split group as a detour, and played the audit's schedules in the simulator
(`tests/audit/simulate_plans.py`). The table also includes variants with other group sizes, and cuts around random regions.

| Core | Failed runs |
|---|--:|
| Before | 39 of 420 |
| Census; a restarted node restores the groups that its neighbors list | 17 of 420 |
| Stale lists dropped; a false alarm of the checker removed | 7 of 420 |
| No migration path leads back to the group that a holder leaves | 8 of 700 |
| A census confirms the end of a minority; nobody joins next to an expiring lease | 5 of 700 |
| Identities that attached after the split connect no parts; a second false alarm removed | 2 of 840 |
| Detours at every level; abandoned parts drop their routes; the newest list wins | 7 of 1,050 |
| Every new identity asks for a census; a third false alarm removed (only the four profiles with bursts) | 5 of 800 |
| A detour ends when a census finds one part; the checker is stricter after its review | 1 of 1,050 |

The remaining failures need several faults within a second or two. About half are the loss of 1 to 9 packets to a node whose
preferred locator is in a failed part, just after a link has returned.

## Options

| Option | Verdict |
|---|---|
| Correct the children's counts further | They had three corrections already. A child that left took its lost nodes with it, and a founder that merged back counted twice |
| Divide the parts by the last detour node on each route | One part next to two detours counted as two, and a child in both parts counted for one side. Removed |
| A wave among the current members | The larger part shrinks while its failed children move, so the result depends on the time |
| A wave about a past time, which unites parts across links | Chosen. It replaced presence reports, evicted counts and the confirmation of detours |

Exact parts allow detours at every level. With an outside path, the slowest renumbering in `silent-splits` at 1,000 nodes fell from
9.8-11.8 s (4 seeds) to 8.0-9.2 s (6 seeds), and in `splits` from 6.4-24.3 s to 3.3-6.3 s (4 seeds).

## What failed

- An evicted node asked a full group for a slot. Its migration path led back to the nearest free slot, in the group that it had to
  leave, once a second for ever. Requests now name that group.
- A node outside the group united two parts when both requests reached it in one poll.
- Ending a minority by the children's counts did so too early: moves between children count twice for a moment.
- Marking a restarted node's unknown groups as detours, and then relays of grants, and then new parents, each left a gap.
  One rule for all new identities replaced them.
- That rule first sent two notices and stopped. A change of coordinator lost them, and a division could stretch a child over
  the identity meanwhile: 8 of 1,050 runs failed. Notices now repeat until a reply.
- The identities of a failed part kept withdrawn routes for 4 s after its holders had left, and those looped. It failed 2 of 8
  `silent-splits` runs, and 0 of 6 after the change.
- Newcomers behind a detour were evicted too. A leaf of a hub that was on two detours then alternated between both groups
  (campaign seed 1800). A node that returns to a group now counts as a newcomer, and newcomers stay.

## The time of a split

A census refers to the time at which a split was detected, which for a silent cut is up to 6 s after the split. Lower levels may have
begun their repairs by then. `bench/run-acceptance --cases silent-splits --nodes 32 --quick --stable-seconds 31` shows this in seeds 1 to 300:

| Change | Runs in which a smaller part kept its locators |
|---|--:|
| None | 13 |
| A detour between two minorities does not end a minority | 10 (seeds 16, 90, 154, 195, 213, 249, 267, 277, 287, 293) |
| Also count the nodes that left in the 6 s before (rejected) | 9 |

The first change came from a failure of that case with real daemons. In seeds 16 and 195, nodes had left the larger part before the census.
Six others leave a lasting detour, five of them within 8 s of the cold start.

We guessed that dating a split from the last packet on a lost link would fix all of them. It explained 4. Adding `splits` to the same
seeds, and tracing each failure, gave these causes:

| Change, cumulative | Failed runs of 600 |
|---|--:|
| None | 20 |
| Sizes at the possible failure times; a former member connects nothing over a link that returned; notices do not expire | 6 |
| Children report again to a new coordinator; newcomers count in a second loss; no split without a link failure; sizes at later failures too | 5, all new |
| A second census without former members replaces the rule for returned links; the link failure rule exempts real detours; a spanning child is evicted after 20 s | 0 |
| The same, fresh seeds 301 to 900 | 4 of 1,200, none with a smaller part that stayed |

- Most failures came from a link that returned while the eviction was blocked. The identity behind it had retired, so the parts
  still needed the detour, but the census crossed that former member and found one part.
- A rule per link was not enough: a current member on the returned link led to a former member behind an old one.
- A coordinator acknowledged a new child's count without storing it, and its successor counted 7 nodes as 1 until the next renewal.
- Nodes that move between children count twice. A mesh of 32 nodes counted 70, and renumbered as a minority without any fault.
- A new identity's census about 9 s ago ran over the links of a later split, and evicted that split's larger part.
- Requiring a link failure also from real detours was wrong. A division had stretched a new child over the detour, and that child had no failure.
- A root that was founded after a silent cut had no record of it. Failures are now also recorded for the groups above the root.

We considered fixed bounds over the last 7 s instead of samples, but any split within 7 s of a cold start would then have renumbered all parts.
The samples cost more renumbering where the largest part is uncertain: over 420 schedules with bursts of faults, the largest part renumbered
in 11,451 of 31,067 group splits instead of 11,186 of 31,129.

## Fragments without holders

Three of those four fresh failures, and none of the causes above, involved identities that had lost all their holders.

| Failure | Cause | Change |
|---|---|---|
| 7 packets lost | The fragment advertised its group at cost 0 for the 0.7 s until it failed | It uses the cost of a failed part at once |
| A loop for over 1 s | One node had dropped its routes, and its neighbor kept a stale route to it | A failed fragment drops them once the parent has another route |
| 1 packet lost | A returned link delivered the voters' routes 50 ms before the children's | The failure lasts until the routes are complete |

The fourth was a false alarm: an identity left 1 ms after a link had returned. Seeds 501 to 1,100 then failed in 2 of 1,200 runs,
both through a loop in the first 60 ms after the links had returned.

Requiring complete routes on the link to every voter still left 6 failures in 1,000 runs of `silent-splits`. Routes in their hold time and the
default hop follow later than the neighbor's table. We replaced that rule: a part yields to the other members for 1 s after its failure, and
those seeds then had 2 failures.

Both were walks into a part that had not yet detected a silent cut, which the checker now attributes to the fault. Reviews rejected
our first two versions of that exemption with records of real violations that they passed. They also found gaps in four other checker changes.

## The last races

Seeds 1 to 10,000 of the campaign and 1,200 further split runs found these, each once:

| Seed | Cause | Change |
|---|---|---|
| 6422 | A node that joined at the instant of the split counted as a newcomer | The census allows 150 ms |
| 5932 | A resumed daemon advertised routes over an adjacency that its neighbor had closed | Higher costs for 1 s after a stall |
| 7812 | A neighbor returned while an isolated node drained its old locator | An isolated node does not drain |
| 9989 | The route to a released locator reached its next holder by coincidence, 2 s before that node's own route | None in the daemon; the checker gives that route 5 s |
| 4714 | A draining identity stayed the cheapest origin of a failed network | It advertises a higher cost |
| `splits` 2303 | Two reports of a child's count arrived in the wrong order | A child repeats its last report once |

A silent cut of 1.5 s, during which a new identity replaced an old one, was reported as a lasting detour. No daemon can detect such a cut, and
the checker now counts it as healed.

## Counts that exceed the group

Of 1,200 split runs at size 32 (seeds 3001 to 3600), 13 needed over 10 s with an outside path. The six that we traced had one cause: the root counted 66 to
78 nodes in a mesh of 32, and took the difference for a larger part. We followed one of them until the whole network renumbered. A failed child counts as lost while its
nodes count again in their new groups.

Each end of a failed link now adds its incarnation minus its peer's to a sum. A total of 0 shows that the census has reached every lost peer,
at a constant size. That alone left 6 slow runs, the worst at 12.7 s instead of 17.0 s.

Our first version then took no node to be missing, and forgot links that had returned. A coordinator that resumed after the larger part had left
kept the prefix (campaign seed 4085). Nodes that have left now count as missing, and are no link ends.

| Run | Cause | Change |
|---|---|---|
| `silent-splits` 3530 | To place a node from a failed group, a migration path moved a working node into a group that was split too | Such a newcomer gets a division. With the next row: the larger part renumbered in 8,030 instead of 8,540 of about 30,000 splits, but 8 instead of 6 runs were slow |
| `silent-splits` 2574 | A node that had just joined a failed part advertised it at cost 0, and a packet looped | It yields at once |
| Campaign 9387 | No member remembered a link failure when three stopped daemons returned, so the census saw no split | A restart counts as one |
| Campaign 811424 | The founder of a new root died before its members were ready. They waited 22 s, and then 12 s for a request over a lost link | That failure is urgent, and a request ends with its first hop |
| Bursts of faults, 7017 | The root got a parent just after the split, so all nodes counted as newcomers there | The members of a former root count |
| Bursts of faults, 7032 | A daemon that had been paused for a minute gave a restarted neighbor its old list of groups | No list outlasts a stall |
| `restart-connects-split.json`, seed 13 | A new identity hid a split, and retired before its census because another replaced it. As a former member it still connected the parts | It connects none. The figures below precede this change |

## Open

With all these changes, campaign seeds 1 to 10,000 and 420 fresh schedules of fault bursts pass. Of 1,200 fresh split runs (seeds 4001 to 4600), three fail:

| Run | Finding |
|---|---|
| `silent-splits` 4136 | A level-2 group split into 6 and 4 nodes, and both its children were split too. After the evictions, two nodes of the smaller part had the prefix. We did not trace the decision. Only the acceptance case noticed: `SplitCheck` drops a smaller part once a detour connects it, and `DetourCheck` does not ask which part leaves |
| `silent-splits` 4456 | Two identities of a failed group without holders routed its prefix to each other when the links returned |
| `splits` 4325 | A withdrawn kernel route led to a neighbor that had just left the group, and that neighbor sent the packets back |

## Rare cases from stricter checks

Each was one failure among hundreds or thousands of simulated runs. Two appeared only once the links had mixed delays and losses.

| Failure | Cause | Change |
|---|---|---|
| A part of 4 kept the prefix, and one of 6 left | Two identities that connected the 6 retired 0.12 s after the silent cut, so the census saw 4, 3 and 3 | If a transit node left between a failure and its detection, only a majority is largest |
| The last 2 of 17 nodes kept the prefix | The third coordinator of a minority compared them with its own count of 4 | The view carries the count before the split |
| 145 nodes renumbered 42 s after a split that they had won | A new root inherited a loss of 105, which repairs had inflated to 151 | A root does not report a loss that it has judged to a new parent |
| A part of 3 regained the quorum after the 9 had left | No census followed their departure | One does |
| A detour stayed for good | Its census ran while its peer rebooted, and found one part | The detour ignores that answer for 6 s after it has lost a peer |

The second to fourth no longer reproduced after unrelated changes, so only unit tests confirm their fixes.
