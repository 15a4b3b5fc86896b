# Fresh seeds by cause, and the loops that the campaign did not show

All figures are **simulated**, except in the last section.

## Problem

0.3.0 fails 3 of 8,000 fresh seeds. At `9dca5f8`, 6 of 8,000 failed: 1 of 5,000 `mixed`, 1 of 500 `move-timeouts`, 4 of 500 `slow-cpus`, and none of 500 of each other kind.
0.3.0 has neither `slow-cpus` nor `gateways`, so the comparable count is 2 of 7,000. We traced those, and the failures of further seeds on later commits.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| `slow-cpus` 92000250, 92000380, 92000456 | A flood delays a segment by some tens of milliseconds. All pairs then send their bursts of probes, over 100 small frames in 25 ms, and the queue overflows | No burst behind a queue of over 5 ms | `AGrowingQueueStartsNoBursts` |
| `mixed` 92003294 | A border node originated a relayed grant for 3 s, although the block had moved on and the slot had a new holder | It went with the [short Confirm](short-confirm.md) | None |
| `move-timeouts` 92000007 | A clone yielded while the original had no route, so the sender ignored its single update. The query under the new key counted only at a sender that had seen both | That query names the former address | `SenderThatKnowsOnlyTheCloneSearchesAfterItsQueryUnderANewKey` |
| `slow-cpus` 92000424 | The kernel expired an old locator 3.5 ms before the slow daemon reported its identity | The simulator records it [as `ventod` does](membership-after-kernel-expiry.md). The replay failed under 2 of 6 timings, and then under none | None |
| `move-restarts` 93100218 | A restarted daemon postponed its group's new prefix for 4 s, and the drain ended first | Only prefixes with inherited routes are postponed in a moving group | `DoesNotPostponeThePrefixToWhichAGroupHasMovedDuringTheRestart` |
| `move-restarts` 93100030 | A skipped poll had an effect: the selection of a filling group reads its children's routes with two voters too | Such a group is always polled | The seed |
| `mixed` 94200056 | An origin's default hop waited 4 s for the permit of a lost neighbor, and so did every route to it | It yields to its users | `ADefaultHopThatWaitsForALostNeighborBlocksNoUser` |
| `mixed` 94000535, 94500033 | The rank of an unanswered renewal, which is near the limit, was copied to an announced prefix | Such ranks are not copied. The first fix excluded only the highest, and a chain of renewals gave the next | `AnUnansweredRenewalIsNotCopiedAsAPermit` |
| `mixed` 94200088, 94500641 | A daemon resumes after 36 or 41 s, and gives one neighbor routes through another, which voids their permits 10 to 120 ms later | None. Dropping them at the resumption would end working routes through neighbors that are still paused | |
| `mixed` 94500624 | A clone starts, and two queries to the original get no answer on a lossy path | None; a known issue | |
| `move-restarts` 93100076 | A mover behind links of 300 ms has no route to its new network for 0.6 s, while other daemons crash | Not traced | |

### The bursts

These are the frames that the segment dropped in 8 timings of each of the three scenarios:

| Variant | 92000250 | 92000380 | 92000456 |
|---|--:|--:|--:|
| Unchanged | 51 | 163 | 34 |
| No bursts on segments | 46 | 9 | 0 |
| None behind a queue of over 5 ms (kept) | 37 | 7 | 0 |
| One burst at a time on an interface | 51 | 28 | 0 |
| The same, and retries wait for twice the queue | 31 | 5 | 0 |

The first scenario hardly gains. Its bursts follow full-size frames to stations of 1 to 3 Mbit/s, probably rate trials.
We first believed the documents, which gave the queue room for 512 frames. Its limit is a time of about 80 ms, which 100 to 200 frames at the stations' rates fill. We corrected the text, and left the model.

## Loops

A loop that breaks no promise failed no seed, and no summary showed it, so "no loop" had never been checked. The campaign now lists them.

| Cause | Seeds and lengths | Fix |
|---|---|---|
| A restarted daemon removes an inherited route after 4 s. The enclosing one leads to a stopped daemon, whose kernel still uses the removed one | 3 of 600 `move-restarts`: 0.7 to 2.3 s | The route stays until that neighbor has renewed its permits |
| A renewal copies the enclosing route, whose permit is then released while the copy stays | 1 of 600 `move-restarts`: 1.8 s | The copy ends with the enclosing route |
| A router reboots within 9.5 s, and a neighbor still forwards by its void permits | About 1 of 500 `mixed`: up to 0.17 s | None. `ventod` drops the frames of a router that has not proved its key, which shortens this; the model kernel does not |
| A restarted daemon changes a route that a paused neighbor uses | `mixed` 43632: 2 s | None. The rank that the previous daemon gave is unknown, and assuming the lowest would stop every failover until the neighbor returns |

**A wrong guess.** We took the second for the renewal of a void permit after a reboot, and ignored those. The loop stayed: the renewal came from a leaf that had lost its exemption.

**A regression.** The first form of that fix dropped the copy's packets as soon as the enclosing route changed. About 1 of 100 timings of `faults-across-filled-bridge` then lost packets in a merge, and so did `mixed` 94501723.
We had landed it after four of the seven kinds, without the scenarios. The enclosing route now stays until its copies have permits.

## The final campaign, at `d11a6ee3`

**The target is missed:** 14 of 16,000 seeds failed, or 7 in 8,000, against 3 with 0.3.0, which lacked the last two kinds. None had a duplicate, and none of the eight of the first four kinds had a loop. The seeds start at 97000001.

| Kind | Seeds | Failed | Inconclusive | Passing seeds with a loop; the longest |
|---|--:|--:|--:|---|
| `mixed` | 10,000 | 4 | 416 | 19; 0.60 s |
| `move-timeouts` | 1,000 | 1 | 103 | 3; 0.20 s |
| `move-restarts` | 1,000 | 3 | 86 | 4; 0.24 s |
| `failed-removals` | 1,000 | 0 | 50 | 2; 0.06 s |
| `radio` | 997 | 3 | Not counted | 5; not read |
| `gateways` | 1,000 | 0 | 28 | 8; 0.007 s |
| `slow-cpus` | 1,000 | 3 | 34 | 10; 0.92 s |

Three `radio` seeds were stopped after about 5 min each, so that kind has no summary. The loops are not traced.
All failures are open replays. In 97000359 the sender waited 10 s for its first locator; the others are not traced. Of the first eight, only the replay of 97000776 also fails at `9dca5f8`, which proves little, since a replay's timing fits one build.

The replay of `radio` 5223217 got worse: its flow is out for over 30 s, which is a second violation, and its test now accepts that. We could not tell a regression from another timing. Three timings on each of `d11a6ee3` and `9dca5f8` did not finish within 170 s on the busy host.

The fixed seed `slow-cpus` 18 is an open replay again. A node that founds a network puts its only link, which is marginal, on standby. It fails under 2 of 40 timings at both commits.

## A half-upgraded mesh, with real daemons

Among 44 daemons, a hub of 40 MIPS returned after 25 s, three daemons restarted, and the hub was paused for 2 s. With half of them on 0.3.0, two neighbors on the bypass looped for 3.9 and 1.1 s in two runs.
One run with only the new version and one with only 0.3.0 had no loop. We did not trace it.
