# Split repair

Figures are simulated unless they say otherwise. Other parts of the core changed between the rows of a table, and any
change draws the groups again, so differences of a few cases are noise.

Eviction and counting were later replaced: see [census.md](census.md).

## Problem

A part without the quorum waited 1.5 s and then moved away, whatever its size. A silent split with an outside path took
up to 18.5 s (target 10 s), a silent cut under traffic cost up to 5.7 s, and the largest part renumbered after 22 of 800
single failures (target 2%). All 22 were the loss of a hub, which left a level-1 group without any majority.

## Options

| Option | Verdict |
|---|---|
| Put a quorum in the heaviest branch | The rest needs a quorum when that branch's link fails, and quorums must intersect |
| Let the parent give the prefix to a part | Needs a new argument for uniqueness. Not built |
| Vote and hand over through the parent's scope | Traffic stays broken meanwhile, and parts detect a silent failure up to 3.3 s apart. Not built |
| Reconnect the parts with connectivity identities, a detour, and renumber nobody | Groups would spread out with every lasting failure, and the promise requires renumbering |
| A detour, after which the coordinator evicts the smaller parts | Chosen. Consensus, leases and the move are unchanged |

## Results

| Measurement | Before | After |
|---|--:|--:|
| Longest outage in `silent-cut`, 300 nodes, seeds 1 to 12 | 5.7 s | 2.15 s |
| `silent-splits` with an outside path, slowest renumbering in seeds 1 to 4 | 10.2, 18.5, 11.9, 11.7 s | 10.7, 11.7, 14.2, 9.9 s |

| `single-failures`, seeds 1, 2 and 5 to 10 | Largest part renumbered, of 800 |
|---|--:|
| Before | 22 |
| Detours to a part that has not failed yet; evicted nodes still count; voters spread over the branches | 17 |
| Failed parts ranked by voters, so that they find each other; the heaviest branch gets its voters first | 14 |
| Final | 11 |

In the final row, single seeds range from 0 to 3%. In 5 of the 14, the largest part was cut off from the mesh, so it was the smaller part
of its parent. In 7, the parts that could be joined had no more nodes than were missing. They cannot tell a dead hub from
a live one behind cut links, and keeping the prefix would then break the promise. One was the shortcut described below.
One part moved away before it had a detour, probably because its request followed a stale route through the dead hub.

## What failed

- Attaching the detour from the failed side made its nodes attract traffic that they had no routes for. It now attaches
  on the way back.
- Identifying a part by the node at which the detour ends missed members next to its middle. They were never evicted.
- A detour was a shortcut inside a part, so the coordinator evicted both parts. Its nodes now add a penalty.
- In a ring of slow links (campaign seed 2172), detours violated a promise in 3 of 40 runs, against 0 of 40 without them.
  With a limit of 200 ms on the round trip: 0 of 60.
- The checker took a detour for the end of a split, so it could not see a failed eviction. It now has a rule for that.
- Evicted groups waited 9 s for the slot of a group that could not release it. They now wait 3 s.
- With detours at every level, most silent splits were repaired in under 10 s. But the coordinator counts a child that
  lies in both parts for its own side, and it evicted the larger part in 5 of 8 trials. Only a stricter acceptance case
  showed that. Upper levels now build detours only from parts that are certainly small, and miss the 10 s target again.
- When the last node of a detour joined the group, the part behind it was never confirmed (2 of 16 short ageing runs).
  With a timeout of 8 s: 0 of 16.
- Open: a restarted node attaches to its neighbors' groups, which can connect a split group without any eviction (8 of 24
  runs of the scenario of seed 900). It cannot tell this from the identities that a restarted hub needs.

## Counting the parts

In `three-valleys`, 3,207 of 6,000 nodes stay connected after the power cut, yet all renumbered. The root counted the
whole of a failed child as lost, including a valley of 1,200 nodes that it still reached. The children of a failed group
now report to the groups above. The first version still failed, because the reports ended when that valley founded a
network. In a shortened scenario, the majority now keeps its prefix in 3 of 4 seeds, measured before upper-level detours
were restricted. In the fourth the root counted no
loss before it failed, so it probably lost its quorum.

Counts reach a parent up to 0.5 s late per level. A nearly even split in that time can still leave the prefix with the
smaller part, which is the likely cause of campaign seed 42374 (8 against 9 nodes).

## Committees on slow paths

| Symptom | Cause | Change |
|---|---|---|
| 90 terms in 130 s (seed 2172) | Voters interrupted each hand-over to a distant node | Progress restarts the election timer, and the backoff decays slowly |
| Grants took 5 to 8 s along a chain (seed 14753, 14 of 14 runs failed) | Each join sent the whole table to six voters, two or three times | Retries follow the round-trip time: 9 of 14. Only changed bytes are sent: 6 of 14 |

## The hold counts from the suspicion

An adjacency now ends 9.5 s after a silent failure, instead of 1.1 s on a busy link. A hold of 10 s from then on would have delayed every repair by 8 s.
The time for which a part has reached its quorum only over suspect links therefore counts towards its hold, which still lasts at least 3 s. A suspicion never starts one.
A part that has the quorum but is the minority still counts from the end of the adjacencies, since the reports of its children carry no suspicion.

## A joiner of a moving group hid a split

`paused-neighbor-lists-former-groups.json` failed with seed 7 at `3bfa22b`. A node joined a group that was draining its slot in a split parent. That made it a real member of the parent, and so a former holder,
although it never got a locator there. It connected the two parts and never became a detour.

| Fix | Result |
|---|---|
| A node is a holder only once it has a locator | Seed 7 passed. Retirement reads the same state, so all runs were redrawn, and seed 10 failed with another detour that went undetected. That one is not traced |
| Only `DetourDetector` learns that the node has had no locator | Kept. Seeds 1 to 24 pass |
