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

## Not solved

User traffic at 150% of a 64 kbit/s link, into a 16 KiB first-in first-out queue, stops a merge: 3 of 3 simulated
runs never settled, and 1 of 3 at 110%. The queue has room only for packets as small as the user's, so larger
control packets never pass, while keepalives do. Both networks stay reachable through their foreign prefixes.
Scaling the move timeout with the grant's round trip did not help there. Control packets carry DSCP CS6, so a
queue with priorities avoids it; splitting lost segments into smaller ones would too, and is not built.
