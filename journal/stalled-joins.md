# Joins that stall

All figures are simulated. This replaces the timers of [repair-deadlines.md](repair-deadlines.md).

## Problem

A flow may be out for 12 s, but a node without a slot founded a network after 27 s at its first start, 15 s after an expired lease and 6 s after
a restart. No timer ran once it had a grant: in `mixed` seed 4016568, Announce waited 17 s for a group whose founder had been killed, and the join took 39 s.

## One timeout

| Option | Result |
|---|---|
| Found after 6 s without progress, with the queue position in each waiting reply | Not built. It needs a wire field, sees only one queue, and lets each step of progress add 6 s to the outage |
| 6 s for every node | Not built. A region behind one stalled join would found a network per node |
| 5 to 6 s for a node next to a group member, plus 0.5 s for each network above 16 that it routes | Chosen. The nodes behind it join its network. The routed networks count all stalled queues of the mesh |

Alone, it took `identities-retire-together.json` from 8 failures in 24 seeds to none, and mended seeds 467, 3077 and 4016568. Of 2,000 fresh seeds,
14 failed before and after: nearly all were failures of stable addresses. With their fixes, 3 of 3,000 other seeds failed, none for a missing locator.

It shifted seed 6032 into an older defect: a part of 4 nodes kept the prefix against one of 7, because three nodes joined it during the hold.
New joiners no longer count towards the majority. Restarted members still do, if a neighbor remembers them.

## `nearly-full-rooftops`

The case ended with 11 networks. We blamed the timer, wrongly: those nodes had waited 27 s in an almost idle mesh, because their groups' requests got no answer.

The flows overloaded a link of 1.6 Mbit/s. Its full queue admits only small packets, which the channel handles, but for 8 times the round trip above 100 ms.
That queue is 80 ms long, so the limit lasted 0 s, and the channel repeated the same large packets for good. Long runs of large losses now start the limit by
themselves. In the unit test, 10 of 10 messages arrive instead of none.

Seed 1, one run each. The second row also adds the new timeout:

| Change, cumulative | Cold start, s | Nodes that founded a network in it | Slowest join, s | Settled, s |
|---|--:|--:|--:|--:|
| Before | About 40 | 50 | 27 | Not within 37 s |
| Small packets on fast links | 37.6 | 68 | 8.0 | 28.7 |
| Distant nodes found networks in small address spaces too | 29.9 | 10 | 11.7 | Not within 31 s; 19.0 with seed 2 |

The last change removes the exception for spaces of under 4,096 locators. It prevented no founding, but put off all of them to 27 s, when
the mesh could not admit 60 networks within the 30 s of route convergence.

Two of these three runs had a sibling whose Confirm timed out after 17 s. We guessed that pending routes starved its wave, and built a sweep that sends each scope once.
A unit test showed that starvation with 20 groups that change all their routes for each message, but the traced run had none, so we dropped the sweep. Instead, 200 kB of survey results
and 282 requests waited at a link of 1.5 Mbit/s, and the outbox sends the newest first. Other waves now pass the surveys.
With that order for results, and with changes to routing and the directory made meanwhile, seeds 1 and 2 settle in 13.6 and 10.4 s without a violation. We did not
measure either order alone. Just before it, `nearly-full-surge` took 5.2 and 9.5 s; its seed 1 took 9.3 to 14.5 s at three earlier commits.

## Left open

- The case misses its 10 s. Once the upper levels are full, dozens of groups each survey the whole mesh for the last slots. The root could publish which of its children
  have a free slot at each level, so that a search descends instead of flooding.
- Depending on the hierarchy that forms, the case's flows offer more than a link on their paths carries, and then lose packets with or without migrations.

## The timeout in a real mass start

The simulator has no CPU time, and started an island of 2,500 nodes in 3 to 5 s with one founder (10 seeds). Real daemons need about 10 s, so the 6 s timeout fired for
joins that were only queued. Each new network then added a merge to the same queues. The wait now restarts whenever the adjacent network has grown by 64 nodes.

3,700 real daemons on 14 machines, one run each. The two builds did not run on the same set of machines:

| Seed | Networks founded, before / after | Cold start, before / after, s |
|---|--:|--:|
| 6201 | 19 / 3 | 10.2 / 10.9 |
| 6202 | 22 / 4 | 10.5 / 8.3 |
| 6203 | 278 / 2 | Not settled when the bridge came up at 30 s; that merge took 9.3 s / 9.2 |
| 6204 | 2 / no record | 9.5 / no record: it was collected before it was complete |
| 6205 | 93 / 8 | 16.4 / 12.3 |

The cost is that a join which is really stalled waits up to 27 s while hundreds of others succeed.

The timeout also had an exception for a node with an inherited locator. In `mixed` seed 8005215 nobody routed that locator, and the node waited 15 s in Attach.
The exception is gone, and the fixed seeds still pass.
