# A hub admits its leaves

## Problem

A hub with 600 leaves and 400 MIPS did not settle after a cold start or a return. Even without a CPU limit it sent 87 to 190 packets per leaf.
A budget of 3 s is 1,200 million instructions, which is about 12 packets per leaf. Figures are simulated unless they say otherwise, on radio links.

| What the hub sent in 5 s, without a CPU limit | Cold start | Return after 70 s |
|---|--:|--:|
| Gossip messages | 28,010 | 74,884 |
| Summaries | 16,815 | 12,554 |
| Requests of Confirm waves | 932 | 35,328 |
| Orders to move, after divisions | 555 | 556 |

A late hub got more: its leaves published their networks after 2 s, founded further ones after 6 s, asked for exports after 1 s, and repeated their requests.

## Options

| Option | Verdict |
|---|---|
| A stub has no child routes at all | Not built. Rendezvous, voters, health and repair all read them. Sending them late needs no case in any of these |
| Leaves scale their timeouts by the hub's queue length | Not built. A crowd behind a stalled group has a long queue too, and has to time out |
| The hub runs the timeout, and does not count the time in which it is late | Chosen: `JoinBacklog` |
| The hub passes a request on to another of its groups | Not built. Retries and withdrawals would have to follow it, and 0.3.0 accepts no such grant |
| Each leaf gets a summary with one joinable group | Chosen: `LeafPlacer`, now `JoinPlanner`. It needs no new request, and works for leaves with 0.3.0 |
| One request for the slots of all leaves | Not built. The hub coordinates the new groups itself, so no request crosses another link |

## Gains

Gossip messages of the hub in its first 10 s (5 s in the first row), without a CPU limit. One run each; each row adds to the previous.

| Change | Cold start | Return after 70 s |
|---|--:|--:|
| Before | 28,010 | 74,884 |
| Deferred routes, views and summaries | 14,043 | 72,975 |
| Offers; no Confirm for a leaf that was alone | 9,137 | 39,550 |
| The hub never moves to a leaf; leaves do not echo the election | 7,873 | 8,837 |

With 400 MIPS and the link layer's pacing, a return after 70 s then took 6.4 s. Postponing the directory cut the hub's packets in the first 6 s from 9,886 to 9,096 and left
6.6 s, because one lost packet sets the end. Delaying the child routes took it from 6.2 to 5.6 s. These too are single runs.

The final state, with the routing, link and directory changes of the same day, against 0.3.0's protocol. The hub has 400 MIPS from its return on.

| `reachable_s` | 0.3.0, seed 11 | Now, seeds 11, 12, 13 | Instructions until then, millions | Target |
|---|---|---|--:|--:|
| 150 leaves, 10 s | 1.75 | 1.27 (seed 11) | 511; 723 before | |
| 150 leaves, 70 s | 4.96 | 1.00 (seed 11) | 349; 2,003 before | |
| 600 leaves, 10 s | 581 networks after 20 s | 10.4, 9.7, 10.1, each with violations | 4,000 | 3 |
| 600 leaves, 70 s | 587 networks after 20 s | 5.6, 5.7, 5.6 | 2,000 | 3 |
| 600 leaves, 400 s | | 5.6 (seed 11) | 1,990 | 3 |
| 600 leaves, 40 MIPS, 10 and 70 s | | 601 and 487 networks after 60 s | | 30 |
| 2,000 leaves, 70 s | | 1,990 networks after 35 s | | 4 times the instructions of 600 |

A cold start of 1,000 nodes with the peak profile took 7.8 and 7.1 s, against 6.5 and 6.0 s with 0.3.0's protocol. It is worse, and we have not split that among
the day's changes. Few of its hubs have 32 leaves. Its time goes to about 20 divisions; in the one trace that we read, one central node ran the first four.

One run with 601 real daemons, on ideal links and a busy server without a CPU limit: the lab saw the mesh settled 4.8 s after the cold start and 4.2 s after an outage of 10 s.
The hub's peak RSS was 11.3 and 11.4 MiB, of which 6.7 and 7.1 MiB were anonymous memory at the end. The target of 8 MiB is missed, and we have not profiled the heap.

## Failures

- The hub left a summary out of a message to a leaf that had an offer. A leaf that a division redirected then dropped the routes of its group, and
  a cold start of 1,500 nodes never settled. No unit test or small campaign has a hub of 16 leaves; `hub_test.cpp` now has.
- A leaf answers Confirm only with the route to the holder, which the hub was delaying. Cold starts of 500 nodes took 3.6 to 6.0 s instead of 1.5 to 2.1 s, and now take 2.0 s.
- At first every leaf that was alone skipped Confirm. With 100 ms of delay, real daemons then preferred a locator 0.4 s before it was routed. Only a hub's backlog allows that now,
  where the same gap can remain.
- Offers for every hub with 32 leaves split a mesh of 56 nodes into two groups. They now begin only if the hub's own group lacks the slots.
- Every leaf outside the hub's network counted as waiting, so each merge would have made a backlog. Only leaves that have never been inside count.

- **A joint restart on slow segments has become worse.** Of 24 seeds of `test_segment_restart.py`, 23 have an outage of over 12 s and 7 another violation, against 6 and none
  with 0.3.0. The pacer limits those segments for 25 s in both. A build with only the new lookup queues had the outage in 7 of 8 seeds. Neither a lower priority
  for lookups on segments (14 seeds failed after 30 s instead of 5) nor omitting the offers of permits there (5) helped.
  One cause was that the lookup queues had dropped the promotion of backlogged searches to the control priority. With it restored on backlogged segments, 10 seeds have
  the outage and 3 another violation. The test's expected failure had to be widened for two of those.

## Second round: fewer rounds for all leaves

A sampling profile, weighted by the instruction counter, and a count of the hub's messages by content in steps of 0.3 s showed two kinds of waste. The first was three loops over all leaves.
The second was rounds: each message to all 600 leaves costs 0.3 s, with its acknowledgments, and every election step waited behind one.

`reachable_s` for 600 leaves at 400 MIPS, seed 11. Each row adds to the previous one, and is one run. Changes to other modules landed in between.

| Change | After 10 s | After 70 s |
|---|--:|--:|
| Before | 10.4, with violations | 5.6 |
| No permits are offered to leaves (250 million instructions); a path that is not better selects no route (690 million); no loss notices from the leaves; stubs wait for a coordinator; the default hops end at the hub | 5.1 | 5.0 |
| 96 leaves at a time; no new voters during the backlog; changed flags of a summary wait | 5.0 | 3.8 |
| Only voters get routes until the hub has a slot | 3.8 | 3.7 |
| Changed routes to networks wait | 3.9 | 3.6 |
| The planner no longer opens the gate of each coordinator in every pass; leaves are admitted in the order of the peer table; views wait with the routes | 4.3 | 3.0 |

With the fresh seeds 21 to 23, it took 4.8, 4.8 and 4.6 s after 10 s, and 3.3 s each after 70 s. After 400 s it took 3.2 s with one seed. None had a violation. **The target of 3 s is missed.**

One run with 601 real daemons, on ideal links and a busy server without a CPU limit: the hub returned in 2.2 s after 10 s, and in 2.5 s after 35 s. Its peak RSS was 11.7 and 15.1 MiB,
of which 7 MiB were anonymous memory at the end. **The target of 8 MiB is missed,** and the heap is still not profiled.

Three hubs that return among 1,000 nodes at 256 kbit/s still had 74 networks after 25 s. The Confirm of their new groups took 4 s, so the backlog timed out, and 100 leaves published their networks.
A group that skips Confirm may be unreachable while a route to a previous holder of its position remains, but its nodes had no routed locator before.
Without that Confirm, with a plan from 17 leaves on, and with a group of its own for a hub next to a full one, all were reachable after 3.1 s and settled after 15 s (one run).

## What stands in the way

- **After 10 s, the hub needs about 1.5 s to hear all leaves,** of which 0.6 s go to the hellos that fill its socket while it starts. The elections then take two to four terms, because each vote crosses the hub behind a round of the others.
  **The next step** is a priority for relayed consensus messages above the first exchange with a stub.
- **At 40 MIPS the link layer alone saturates the hub.** It received about 500 packets a second, of which a tenth had a message, and lost adjacencies. After 60 s there were 528 networks, with the window too.
  The probes of 600 idle leaves must become rarer before anything above the link layer matters. `test_starved_hub.py` still fails with real daemons.
- **A hub with 2,000 leaves** had admitted about 40 after 27 s, and lost 59 adjacencies. Placing one group took it about 2 s at the end, so its loop is that long. A send costs 122,000 instructions there,
  because the kernel's route lookup visits every interface. We did not profile it further.
- **A hub that is the gateway of its 600 leaves** had admitted about 520 of them after 20 s, against all after 3 s without sessions. We expect that the sessions and lookups of the admitted leaves take its CPU, but did not profile it.
- **The campaign kind `slow-cpus` fails** 3 of 100 fresh seeds, so it is not in `tools/run-campaign`. In all three, a flood on a segment whose stations all hear each other fills the queue of 512 frames, which drops up to three
  user packets. The pacer counts bytes, and such a flood is many small frames.

## Third round

Simulated, one run each, with 600 leaves and a hub of 400 MIPS unless the row says otherwise. The [first voters](voters-of-a-filling-group.md) cost as much as the saved round trips gained.

| `reachable_s` | `29eb2dc` | Now | Target |
|---|--:|--:|--:|
| After 10 s | 5.0 | 4.2 | 3 |
| After 30 to 40 s, one and three seeds | 3.7 | 3.7 to 3.9 | 3 |
| The hub is their gateway, and 360 leaves send | About 520 admitted after 20 s, in an earlier run | 8.8; Internet p99 12.3 | 3 |
| 40 MIPS | | None admitted after 45 s; adjacencies are lost | 30 |
| 2,000 leaves | | None admitted after 30 s; 56,000 packets dropped at the socket in 13 s | 4 times the instructions |
| 29 leaves on a segment, without a CPU limit | | 1.6, without a violation | |

The gain after 10 s came with the same day's changes to the link layer. The rows for 40 MIPS and 2,000 leaves were measured before those.

A waiting leaf that had a route to the gateway searched for it about once a second, and got each change of that route. Withholding all routes from such leaves took the gateway's return from 12.9 to 10.5 s,
but made an ordinary return 0.45 s slower. We did not find out why. Withholding only the gateways gave 8.8 s, and no such loss.

What stands in the way:

- **Packets without a message.** In a return the hub sent 8,854 packets, 4,656 of them probes, acknowledgments and handshakes. A send costs 52,000 instructions, of which 30,000 are the kernel's search of one route per interface.
  With 2,000 interfaces it costs 122,000. The rest of the profile is flat: the largest function outside the link layer has 12%.
- **The idle load.** By the simulator's costs, 600 idle stub links and their probers take about 25 MIPS, and 2,000 about 140. A hub of 40 MIPS has little left for admissions, which cost about 2.5 million instructions each.
- **Sessions.** A gateway opens about 60 a second, so 360 homes add 6 s.
- **Handshakes are not windowed.** With 2,000 leaves, all adjacencies begin at once, their packets overflow the socket, and hundreds of links look marginal. **The next step** is to begin a handshake only while few leaves
  wait. A hub that returns after 10 s must be exempt until it has heard its voters, or the window would deadlock.
- **Links of 256 kbit/s.** Three hubs returned among 1,000 nodes with flows. All were reachable after 28 s, with violations, and 15 networks remained after 45 s. With `29eb2dc` the same scenario took 3.6 s and settled after 32 s,
  with other violations. In the slow run each quorum round of the root took about 4 s, already before the return, so requests for slots were withdrawn just before their grants.
  A second seed, without flows, took 8.3 s instead of 3.4 s. It had no violation instead of two, but two networks after 25 s, where `29eb2dc` settled after 15 s.
  **Both seeds are slower than before,** and we have not separated the day's changes. In the second, the hubs admitted about 90 leaves within 3 s in both versions.
