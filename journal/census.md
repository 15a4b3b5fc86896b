# Deciding a split by a census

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

## Open

A census refers to the time at which a split was detected, which for a silent cut is up to 6 s after the split. Lower levels may have
begun their repairs by then. `bench/run-acceptance --cases silent-splits --nodes 32 --quick --stable-seconds 31` shows this in seeds 1 to 300:

| Change | Runs in which a smaller part kept its locators |
|---|--:|
| None | 13 |
| A detour between two minorities does not end a minority | 10 (seeds 16, 90, 154, 195, 213, 249, 267, 277, 287, 293) |
| Also count the nodes that left in the 6 s before (rejected) | 9 |

The first change came from a failure of that case with real daemons. In seeds 16 and 195, nodes had left the larger part before the census.
Six others leave a lasting detour, five of them within 8 s of the cold start; we did not trace them. Dating a split from the last packet on a lost link would probably be the general fix.
