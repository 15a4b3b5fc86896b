# Control traffic on slow links

## Problem

A simulated cold start of 100 + 80 nodes across a 256 kbit/s bridge left 47 nodes without an address for 120 s.
The link layer gives such a link 3.2 kB/s. Forty-seven newcomers retrying every 400 ms offer about 15 kB/s, the
reliable queue never drops, and every reply arrived after its timeout. Timeouts then caused elections and voter
changes, which added traffic. In the fault campaign, 10 of 1,000 seeds never settled for the same reason.

## Changes

All figures are simulated. Rows that share a figure were measured only together.

| Change | Effect |
|---|---|
| Nodes behind a slow link boot as their own network and cross it as one request; a leaf ranks last as founder; cheaper paths win voter ties | 100 + 80 settles in 1.4 s. Campaign failures 62 to 26 of 1,000, with the review fixes of the same commit |
| A retry replaces its predecessor in any queue; small groups have 3 voters | 26 to 7 of 1,000; no seed fails to settle |
| Failure means no quorum, not no coordinator; all voters enter the next term at a hand-over | One seed's coordinator had been re-elected 25 times in 15 s, until a lease ran out. That ended |
| Request timeouts double | Ended a livelock in which each grant arrived just after its request was withdrawn |
| A standing backlog gets three times the rate | 24 to 17 of 3,000, alone |

The last change first applied to every backlog, and broke the 20% bound under user traffic (44%). The link tests
caught it. It now applies only to relayed requests, on an interface without user traffic or a configured rate.

With 6,000 real daemons, one valley began to merge during a 1.1 s pause in its own growth. Two moves across the
bridge then took 10 s and 8 s, behind the route churn of both sides. The wait is now 2.5 s.

## User traffic that fills the link

Flows at 99% of a 64 kbit/s bridge with 10% loss lost about 5% with real daemons. The guess was the burst of the merge. The
cause was the steady state: four busy probes a second are 4.5% of that rate, and once the queue was long, each provoked retries
every 200 ms for a whole round trip. At 149%, the 16 KiB queue had room only for packets as small as the user's, so keepalives
passed and messages never did.

These are simulated merges of 68 + 32 nodes. They are harder than 680 + 320, because committees and directory records then
span the bridge. Other protocol changes arrived between the rows.

| Change, cumulative | 99%: runs under 1% loss | 149%: runs merged in 120 s |
|---|--:|--:|
| None | 0 of 100 | 28 of 100 |
| Probes, retries and acknowledgments scale with the queueing delay; fragments with 8 copies | 0 of 16 (680 + 320: 8 of 8) | 11 of 16 |
| A retry waits for its predecessor's acknowledgment; copies follow the loss | 17 of 24 | 24 of 24, 14 of them after 57 s or more |
| The steps of a merge get 45 s instead of 15 s; only the first retry repeats data | 21 of 24; later 36 of 64 | 24 of 24, 2 of them so late; later 23 of 24 |
| The directory gets 300 bytes per congestion delay (100 gained nothing) | 195 of 200 | 199 of 200 |
| Fragments after one loss at a delay of 3 s, with more copies (reverted) | 82 of 100 | 100 of 100, worst 76 s |
| Fragments after one loss only if half of the round trips fail (kept) | 195 of 200 | 200 of 200, worst 116 s |
| The same, on fresh seeds | 97 of 100 | 100 of 100, worst 119 s |

Two versions took a stalled process for a queue. One stopped the capacity trials of an overloaded host, which a unit test caught.
The other kept a dead neighbor for 17 s after a pause, which the fault campaign caught.

## Real daemons

At 149%, four merges of 68 + 32 daemons settled after 20, 23, 27 and 37 s. At 99% they still lost 4 to 6%, where the simulator lost
nothing. Three points of that were an error of the lab, which stopped receiving while 75 packets were still queued. After that fix,
with 680 + 320 daemons on a shared host:

| Variant | Worst flow's loss | `settled_s` | Peak control share |
|---|--:|--:|--:|
| As in the benchmark | 1.5%, 2.2% | 10.2, 12.6 | 30%, 28% |
| For diagnosis, without the lab's four pairs of stable addresses | 0, 0.6% | 3.2, 14.7 | 18%, 17% |
| As in the benchmark; directory retries wait for the duration of the latest lookup (dropped) | 1.9% | 16.7 | 25% |

Two further runs failed badly. One of the last variant lost routes inside the islands; the host blocked daemons for up to 8 s.
One of the diagnostic variant lost 53% and ended unsettled. Its record was not kept, so its cause is unknown.

## Every byte on the bridge

Packet sockets at both ends of the bridge captured the benchmark's runs. The flows leave 62 B/s unused and the queue holds
16 KiB, so a direction can carry about 20 kB of other traffic in a run of 60 s before it drops a user packet. The lab's own
packets between stable addresses were under 1 kB of that, and its attribution of loss was correct.

| Bytes from the smaller island, 68 + 32 daemons, one run each | Before | After |
|---|--:|--:|
| Directory answers | 8,320 | 1,917 |
| Directory updates | 5,432 | 1,552 |
| Directory queries | 4,782 | 1,115 |
| Retransmitted segments | 4,498 | 756 |
| Packet headers and acknowledgments | 6,510 | 6,035 |
| Hellos and handshake | 2,294 | 2,178 |
| Publications and searches | 1,665 | 2,520 |
| Routes, slots and consensus | 1,606 | 1,985 |
| Liveness probes | 394 | 294 |
| The kernel's listener reports, and the lab's packets | 1,368 | 922 |
| Total | 36,869 | 19,274 |

Liveness probes were a wrong guess. The directory's timers of 100 and 250 ms ran against a round trip of 1 to 4 s, so it sent
up to 8 copies of each update and 5 of each query, and each copy drew a reply.

| Change, cumulative; 68 + 32 real daemons on a shared host | Runs | Worst flow's loss | Peak control share |
|---|--:|--:|--:|
| None | 3 | 1.7-4.3% | 30-40% |
| Directory retries follow the measured round trip; reverse lookups retry after 2 s | 6 | 0-0.17% | 24-29% |
| Slower hellos and link retries, coalescing, and a directory rate that falls with the square of the delay | 6 | 0-0.04% | 21-30% |
| That rate applies before user traffic is detected; searches pass publications; late answers count | 10 | 0-0.15% | 22-26% |
| Later searches visit other groups | 8 | 0 | 18-27% |
| One answer per round trip, and the [shorter merge](merge-latency.md); fresh seeds | 10 | 0-0.19% | 23-28% |
| No repeated tail above a flight of 500 bytes (dropped: little gain); runs of 13 s | 6 | 0 | 21-26% |

Limiting the directory broke lookups at first: in 3 of 10 runs a pair never connected. The new replicas of a record were across
the bridge, and its publication was still queued. After searches began to visit other groups, all pairs connected in 18 of 18 full
runs, the slowest after 18 s.

Three fresh seeds at 680 + 320 lost nothing, settled after 2.5, 4.6 and 9.3 s, and peaked at 23-26%. A fourth, with the dropped change, also lost nothing.

## Small islands

An island of 16 nodes is sparse, so its nodes moved one by one, and those moves put over 100 kB on the bridge. A level-1 group of four or
more nodes now crosses a slow link as a block, at the cost of a slot in level 2. In 24 simulated merges of 34 + 16, the median run had lost
14% and not settled; now none loses a packet, and they settle in 1.2 s (worst 3.3 s). Two runs of real daemons lost nothing and took 1.4 and 1.5 s.

## Below 20%

At 2,500 + 1,200 real daemons the flows still lost 0.3-1.6%. To get hundreds of seeds, an uncommitted patch made the simulator forward
directory datagrams, and add the lab's four lookups and the kernel's listener reports. Its byte counts were close to the captures.

| Bytes from the smaller island in the first 5 s | Real 680 + 320, before, 1 run | Simulated 340 + 160, before, mean of 48 | Simulated 2,500 + 1,200, after, mean of 16 |
|---|--:|--:|--:|
| Hellos and handshake | 1,638 | 1,585 | 913 |
| Listener reports | 340 | 340 | 340 |
| Packet headers, acknowledgments and probes | 2,085 | 2,170 | 1,648 |
| Retransmitted segments | 205 | 596 | 181 |
| Routes, slots and consensus | 1,276 | 1,155 | 951 |
| Searches | 301 | 325 | 621 |
| Queries and answers | 1,223 | 1,406 | 1,065 |
| Updates | 1,746 | 868 | 800 |
| Total; the target is 8,000 | 8,814 | 8,445 | 6,519 |

No item dominates, so each needed its own change. The rows below are cumulative, simulated, and have the same 120 seeds of 68 + 32 nodes.
*Queue* is the highest sum of bytes beyond the unused 62 B/s; packets are lost above 16.4 kB. *Steady* is the busier direction from 15 to 60 s.

| Change; median / worst | Peak, % | Queue, kB | Steady, B/s |
|---|--:|--:|--:|
| None | 25.6 / 30.2 | 16.2 / 41.6 | 145 / 638 |
| Hellos pause during the handshake, then are 20 round trips apart | 24.0 / 27.6 | 15.5 / 22.2 | 145 / 251 |
| The retransmission timeout allows for a queue from the first sample | 22.9 / 27.8 | 15.3 / 21.5 | 147 / 296 |
| Acknowledgments and messages wait C / 2 | 22.2 / 28.4 | 15.3 / 35.6 | 151 / 563 |
| Fragments after five losses instead of three; searches enter a foreign level-1 root | 21.8 / 28.4 | 15.3 / 20.8 | 153 / 214 |
| A slow link drops early retries of a search | 21.2 / 25.5 | 15.1 / 20.5 | 149 / 215 |
| Longer datagram timeouts and confirmation intervals; the answer carries the reverse query | 21.6 / 25.2 | 14.5 / 19.9 | 139 / 246 |
| Publications and clone searches yield to a much shorter queue | 19.1 / 24.5 | 10.9 / 17.0 | 89 / 196 |
| The answer is handled before that query, which had caused a third lookup | 17.9 / 23.4 | 9.9 / 15.2 | 87 / 171 |
| A timeout repeats only the oldest packet; hellos 40 round trips apart | 17.5 / 22.3 | 9.7 / 15.4 | 88 / 166 |
| Bunched attempts share an answer; reverse lookups start no search | 17.0 / 20.9 | 9.8 / 15.7 | 88 / 176 |
| Early retries of slot requests are dropped too; probes up to 5 s apart | 16.9 / 20.9 | 9.5 / 15.7 | 82 / 176 |
| Messages wait C / 8 again, which cut the median `settled_s` from 1.4 to 0.9 | 17.1 / 21.9 | 9.1 / 15.0 | 74 / 174 |
| A filled link admits one voter invitation a minute; other protocol changes | 16.1 / 21.4 | 7.3 / 10.0 | 66 / 98 |

On 300 further seeds, 4 peaks exceeded 20%. Delaying the first acknowledgments too left 2 and was dropped. Slower retries of
reverse lookups left 1, at 20.1%. The remaining high peaks are runs that lose several directory datagrams.

The outliers above 500 B/s had mostly packet headers, and ended with the higher threshold for fragments. Three random losses in a row
had been enough to start them. That may also explain the real run that lost 53%, which never recurred.

| Final code, fresh seeds | Runs | Loss | Peak, % | Longest queue, kB | Steady, B/s | `settled_s` |
|---|--:|--:|--:|--:|--:|--:|
| Real, 68 + 32 | 8 | 0 | 14.2-16.9 | 6.9 | 52-89 | 0.8-2.3 |
| Real, 68 + 32, a random half with the previous code | 3 | 0 | 18.5-21.9 | 13.1 | 107-158 | 1.4-1.6 |
| Real, 680 + 320 | 1 | 0 | 13.1 | 7.0 | 60 | 7.9 |
| Real, 680 + 320, without the changes to invitations and reverse retries | 1 | 0 | 16.8 | 6.8 | 40 | 2.5 |
| Simulated, 2,500 + 1,200; median / worst | 16 | 0 | 16.7 / 19.3 | 9.1 | 61 / 80 | 2.0 / 6.1 |

One attempt with 2,500 + 1,200 real daemons on one shared host gave no result: its simultaneous cold start had not settled after 120 s.

The costs, all simulated:

- A lost tail behind a burst is repaired later. A 4 kB transfer over 256 kbit/s has the same median, but a p99 of 560 ms instead of 413.
- The slowest of the four lookups at 340 + 160 takes a median of 1.8 to 2.6 s, depending on the seeds, instead of 1.6 s.
- At 149% load, the slowest of 120 merges took 83 s instead of 54 s. Of the last 80 seeds, 7 took over 30 s instead of 3. Fragments after
  three losses if 35% of the round trips fail made that 5, and were dropped.

The merge over 256 kbit/s (204 + 96 nodes, 120 seeds) went from 10.0 to 8.6 kB, and its median `settled_s` from 0.39 to 0.35. Its median
lookup went from 0.39 to 0.44 s.

A unit test of capacity trials at 20% loss demanded 90% success and had passed by chance: 600 seeds gave 87%. A trial after a broken one now has a spare packet.

## A crowd whose coordinators are behind the link

`small-networks-behind-slow-link.json` failed about 1 run in 100. Repeated joins were the largest load on the link, 15 a second,
and about half of the siblings were placed only after their division had timed out. They then closed unused, but had already
divided the levels above. Simulated `settled_s`; the median stayed at 12 to 15 s:

| Change | Seeds | Slowest settled runs, s | Failed |
|---|--:|--:|--:|
| None | 96 | 79, 80, 123 | 2 |
| Hand the coordinator role to the crowd's side (rejected) | 240 | 80, 83, 123 | 1 |
| A queued join is repeated after 32 round trips | 240 | 75, 80, 94 | 1 |
| Also: a division waits 90 s, and an unrequested sibling is abandoned after 12 s | 240 | 74, 80, 87 | 0 |
| Also: one sibling at a time after a timeout | 240 | 62, 62, 63 | 0 |
| The same on fresh seeds | 480 | 65, 68, 80 | 1 |
| The same without the longer repeat interval | 480 | 86, 91, 105 | 1 |

Seed 427 still had two networks after 120 s. The failure in the last row, seed 393, was a node that installed a locator in a group
to which it was not connected.

Counting the bytes by message type in seed 427 showed that consensus was 43-74% of what the coordinators offered to the link. An invitation
to a committee timed out after 3 s, and each timeout sent a dismissal and another invitation, both with the whole table. Siblings also
closed too early: 3 to 6 s after their orders were sent, or 5 s after a grant, while those messages were still queued.

| Change, cumulative | Seeds | 90th percentile, s | Slowest runs, s |
|---|--:|--:|--:|
| None | 1,000 | 34.5 | 95, 107, unsettled |
| The invitation timeout backs off | 300 | 32.8 | 61, 65, 78 |
| Siblings wait for their holders | 300 | 32.8 | 55, 58, 62 |
| A congested link drops invitations and dismissals | 300 | 22.8 | 32, 47, 50 |
| Orders are never dropped; with the new census and retry filter | 1,000 | 22.4 | 37, 38, 39 |

The failure of seed 393 recurred in neither set of 1,000, so its cause is not proven. One mechanism fits: a relay stayed in a group for
at most 7 s after it had forwarded a grant, however long that grant was queued. The time now grows with the queue delay.

## Each mechanism alone

Socket priority helps only where the bottleneck's queue obeys it, and the queues of the lab and the simulator do not. Each mechanism was therefore
switched off alone on such a queue. All runs are simulated: 32 merges with five faults and 16 without across a 64 kbit/s bridge at 99% load, 16 merges at 149%,
and 16 seeds of `small-networks-behind-slow-link.json`. Times are the median and the worst `settled_s`. A difference of two failures is noise.

| Switched off | Failed with faults | Merge at 99% | Merge at 149% | Crowd | Verdict |
|---|--:|---|---|---|---|
| Nothing | 1 | 1.9 / 5.1 | 4.3 / 43.1 | 8.5 / 13.2 |  |
| Triple rate for a backlog | 1 | 1.9 / 5.1 | 4.3 / 43.1 | 13.0 / 22.1 | Kept |
| Compact packets, and so compression | 8 | 2.4 / 51.4, 1 failed | 9.7 / 44.5 | 11.2 / 27.4, 1 failed | Kept |
| Compression | 8 | 2.1 / 6.1 | 4.4 / 49.1 | 10.3 / 17.5 | Kept |
| Small packets | 0 | 1.9 / 5.1 | 4.3 / never | 8.5 / 13.2 | Kept |
| Their copies | 1 | 1.9 / 5.1 | 4.3 / never | 8.5 / 13.2 | Kept |
| Directory throttle | 13 | 2.3 / 45.4, 1 failed | 5.4 / 43.1 | 8.5 / 13.0 | Kept |
| Route batches of 2 Q | 3 | 1.9 / 5.1 | 4.3 / 42.3 | 8.5 / 13.2 | Kept, see below |
| A keyed message waits | 1 | 1.9 / 5.1 | 4.3 / 38.9 | 10.1 / 14.9 | Kept, see below |
| Rarer acknowledgments above 1 s | 2 | 1.9 / 5.1 | 4.3 / 37.4 | 8.5 / 13.2 | Deleted |
| Bare retries | 1 | 1.9 / 5.1 | 4.3 / 54.3 | 8.5 / 13.2 | Deleted |
| A retry repeats only the oldest packet | 3 | 2.0 / 5.1 | 5.2 / 43.9 | 8.1 / 13.2 | Kept, see below |
| No padding behind a queue | 1 | 1.9 / 5.1 | 4.3 / 43.1 | 8.5 / 13.2 | Deleted |
| Coalescing | 2 | 2.0 / 8.1 | 4.6 / 28.8 | 8.9 / 17.9 | Kept, see below |
| Longer acknowledgment delay | 3 | 2.0 / 16.8 | 4.9 / 32.8 | 10.5 / 16.6 | Kept |
| A new adjacency assumes a queue | 1 | 1.9 / 5.1 | 4.3 / 43.1 | 8.5 / 13.2 | Deleted |
| Queue margin of the timeout | 3 | 1.6 / 8.1 | 15.1 / 41.6 | 9.4 / 18.6 | Kept |
| Rarer probes | 4 | 1.9 / 5.2 | 4.3 / 41.7 | 8.5 / 13.2 | Kept: a link test overflows the queue |
| Spaced first retries | 5 | 2.3 / 32.9, 1 failed | 5.4 / 28.1 | 9.0 / 13.2 | Kept |
| Spread later retries | 3 | 1.9 / 5.1 | 5.4 / 94.8 | 11.4 / 14.8 | Kept: a link test overflows the queue |
| No challenges to an old address | 1 | 1.9 / 5.1 | 4.3 / 43.1 | 8.5 / 13.2 | Kept: its ICMPv6 errors are not simulated |
| Slower handshakes | 2 | 1.9 / 5.1 | 4.3 / 43.1 | 8.5 / 14.0 | Kept: a link test overflows the queue |
| Borrowing on a segment | 1 | 1.9 / 5.1 | 4.3 / 43.1 | 8.5 / 13.2 | Kept: no segment here |

Eight mechanisms seemed dispensable alone, but they overlap. With three times as many runs:

| Switched off together | Failed with faults, of 96 | Other failures, of 96 | Merge at 99% | Merge at 149% |
|---|--:|--:|---|---|
| Nothing | 2 | 0 | 1.6 / 5.9 | 7.8 / 37.2 |
| The four that were deleted | 3 | 0 | 1.6 / 6.3 | 9.5 / 49.6 |
| Also keyed waiting | 3 | 2 | 1.7 / 34.2 | 10.0 / 49.6 |
| Also route batches, the oldest packet and coalescing | 18 | 0 | 1.9 / 29.8 | 5.0 / 41.1 |

On 60 further scenarios with faults and two seeds each, 14 runs failed after the deletion and 13 with it reverted. The released version failed 1 of the first 60,
but its simulator sent no directory datagrams and no copies of the flows to stable addresses, so the load differs.

The figures with five faults in docs/links.md are those of seeds 4001 to 4060.

## Earlier figures with real daemons

Before suspicion, exports and the hold, on a shared 32-core host. The bridge had 64 kbit/s, 10% loss and 99% load.

| Nodes | Runs | `settled_s` | Lost packets | Peak control share |
|---|--:|--:|--:|--:|
| 680 + 320 | 3 | 3.4 to 8.7 | 0 | 13 to 15% |
| 2,500 + 1,200, whose cold start took 76 s | 1 | 8.7 | 0 | 15% |

Three scenarios with five faults and 86 to 137 nodes passed, and lost one packet in total. Of 300 simulated ones, 296 passed; control packets took up to 32% of the rate in 5 s.
