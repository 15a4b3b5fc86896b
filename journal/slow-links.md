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

## Not solved

The benchmark still misses the 1% limit, because the directory's datagrams bypass the channel. Even without them, a small merge
exceeds it in about 3% of simulated runs. At 149% the slowest runs have no margin to the 120 s limit.
