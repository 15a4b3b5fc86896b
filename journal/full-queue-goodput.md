# Control messages through a full queue

## Problem

User traffic at 99% of a 64 kbit/s bridge leaves 62 B/s. Its 16 KiB queue absorbs a merge, but a few repairs then fill it, and it needs
over four idle minutes to drain. The round trip is then 4 s, and only small packets enter the queue.

The test: a merge of 100 to 150 simulated nodes over such bridges, then five faults in sequence. Each kills, pauses or powers off a
coordinator, voter or hub, or flaps bridges. Of 160 runs, 41 broke an end condition or a promise other than `traffic_continuity`. None had
a duplicate address. The channel delivered about 210 B/s, because 48 small packets are only half a round trip. The relay's limit of 3 s
on the queue delay assumed the pacer's 3.2 kB/s, so retries waited far longer than their timeouts.

## Options

All figures are simulated. The runs are the 53 that failed with any early variant. A change elsewhere in the protocol moved the
count from 34 to 41, so small differences are noise. Offered packets include those that the queue drops.

| Option | Failed runs | Lost user packets | Peak offered control |
|---|--:|--:|--:|
| Before | 41 | 39,889 | 55% |
| A: three times the flight limit, a queue delay at 600 B/s, and copies for a residual loss of 2% instead of 10% | 32 | 58,629 | 56% |
| A, with small packets after two losses and 80 bytes in each | 31 | 60,677 | 52% |
| A, with small packets after two losses above 3 s of delay. Chosen | 27 | 74,084 | 43% |
| A, with small packets after two losses, a doubled flight limit, and a packet rate that rises with the loss | 21 | 101,843 | 107% |

Alone, on all 160 runs, the flight limit gave 38 failures and a queue delay at 300 B/s gave 40. The last option was rejected because it
offers more than the link's capacity.

## Result

The channel delivers about 450 B/s. On 120 fresh runs, failures fell from 27 to 16 and lost user packets rose from 35,443 to 55,737.
Runs that lose 1% of a flow rose from 53 to 57: once the queue is full, every control byte displaces a user byte.

## The protocol's share

These counts include `traffic_continuity`, except the losses that the full queue itself causes. They are of the same 160 scenarios, whose faults
were aimed at the roles of the first version. Each row includes those above it, except where stated.

| Change | Failed runs |
|---|--:|
| Before, without the link changes above | 42 |
| Only whole groups cross a filled link | 36 |
| The retry filter is not limited to 2 s | 34 |
| A filled link drops every repeated message for two round trips, renewals and consensus too | 23 |
| Commit and step timeouts follow the link's round trip (dropped: within the noise) | 21 |
| The link changes above, and unrelated fixes | 7 |
| For diagnosis, the third row with a model queue that admits every control frame | 4 |

The last row shows that goodput, and not the round trip of 4 s, sets the limit. A failed border node used to join the level-1 group
across the link, and the nodes behind it followed one by one. That group's routes and renewals then kept the link full.

Of the 120 other runs, 10 still fail. 52 have some violation if queue drops count. The traces that we read before the link changes showed timeouts
that never grow enough: a slot request is withdrawn after at most 21 s, and a sibling's Confirm is abandoned after 15 s.

## Fewer bytes instead of more goodput

The conclusion above was half right. With 57% headers, 20% of the rate is under 700 B/s of data, so goodput had little headroom. The queue
must not fill in the first place. An uncommitted patch made the simulator dump every packet on the bridge. Mean bytes per run, both
directions, over the 120 runs:

| | Before | With compression and compact packets |
|---|--:|--:|
| Gossip: routes 5.2 kB, summaries 3.3, views 1.3, waves 1.0 | 11,800 | 6,400 |
| Consensus | 5,400 | 1,300 |
| Slot requests, replies and orders | 5,200 | 2,300 |
| Directory | 4,500 | 5,200 |
| Retransmitted data | 9,200 | 2,000 |
| Headers of packets with data | 60,600 | 26,800 |
| Acknowledgments and probes | 33,500 | 22,400 |
| Hellos and challenges, many during cuts | 41,000 | 42,000 |
| Dropped at the queue | 45,500 | 2,800 |

Deltas of views and tables, the first idea, could have saved at most 3%. Messages are mostly IDs that earlier ones had, and deflate finds
those in every message type. A dictionary of 16 KiB gained under 1% over 4 KiB. Boost's header-only deflate needs no new library, but has no
dictionary call, so its whole state would stay allocated for each stream.

Failed runs below include those that only lose packets. The rows are cumulative, and other protocol changes arrived between them.

| Change | Failed runs | Lost user packets |
|---|--:|--:|
| None | 52 of 120 | 38,918 |
| Compression and compact packets | 16 of 120 | 2,625 |
| Spaced handshakes and failure probes, batched route changes, invitations for a departing voter | 6 of 120 | 435 |
| Small packets before the first loss; 280 more scenarios | 33 of 400 | 7,328 |
| No default hop across the link, no crowd joins across it, delay notices; the 122 runs with the longest queues | 21 of 122 | 3,777 |
| That row, and messages wait up to 400 ms longer | 15 of 122 | 2,339 |
| That row, and messages wait up to 900 ms longer and acknowledgments 950 ms (kept, with 900 for both) | 10 of 122 | 874 |
| That row, with a quarter of the background directory rate (kept) and half the probes (dropped: slower detection) | 18 of 122 | 2,268 |
| All that was kept; 200 more scenarios | 14 of 600 | 2,011 |
| Elections wait for the round trip | 13 of 600 | 2,438 |
| A full committee can hand over; the first 280 scenarios | 9 of 280 | 900 |
| The same code, 300 fresh scenarios | 6 of 300 | 983 |
| The code of the first row on those | 54 of 300 | 37,413 |

The traces showed four defects that were not about bytes:

- After a silent cut, hellos 20 ms apart refilled the queue, and the handshake's tokens expired within one round trip of 4 s.
- A coordinator handed over across the link, timed out before the vote request returned, won the next term, and began again.
- A departing coordinator of seven voters could neither add its successor nor remove itself.
- Packets to a dead node followed the default hop to a coordinator across the link, and raised the load above 100%.

Real daemons showed a fifth. A rebooted bridge end had a new link-local address, and challenges to the old one drew neighbor solicitations,
redirects and errors at 250 to 450 B/s for the rest of the run, which lost 380 packets.
With the fix, the same scenario lost none. Two other scenarios that had failed in the simulator passed with real daemons before that fix.

### Small packets

Two nodes, a full queue, 10% loss and random data; 200 seeds.

| Variant | Goodput, B/s: worst / median | 1 kB, s: median / worst |
|---|--:|--:|
| Before | 270 / 437 | 29 / 40 |
| 68 bytes, and small packets before the first loss | 150 / 407 | 11 / 25 |
| Copies of a segment that keeps getting lost precede new data | 297 / 383 | 11 / 25 |
| 80 bytes, and a lost small segment is no longer split into two fragments (chosen) | 473 / 640 | 11 / 23 |

Doubling the copies from the first loss cost a sixth of the median goodput. With 140 bytes almost nothing enters the queue.

### What remains

In two of the three fresh runs that only lose packets, user flows of one island crossed the bridge for some seconds, which adds 8 to 10 kB.
A restarted daemon keeps its inherited routes for 4 s, which is too short for a handshake and two round trips through a long queue.
Crowds that need several divisions whose parent's coordinator is across the link can still take over 30 s.
