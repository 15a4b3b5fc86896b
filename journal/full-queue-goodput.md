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
