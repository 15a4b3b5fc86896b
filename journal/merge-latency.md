# The critical path of a merge

## Problem

The reference merge settled in 0.68 s on 12 machines, against a limit of 0.25 s. A capture of the bridge between 680 + 320
daemons on one host, and a simulated 2,500 + 1,200 merge, show where the time goes:

| Step | Real, ms | Simulated, ms | Waits for |
|---|--:|--:|---|
| Handshake and summaries | 95 | 92 | 1.5 round trips |
| Redirect | 98 | | One round trip, only if the larger network has to add a level |
| Commit | 81 | 68 | One round trip |
| Attach | 93 | 75 | One round trip for the destination's routes |
| Announce | 110 | 2 | Every mover's kernel adds an address and routes |
| Confirm | 111 | 77 | One round trip, and a wave through the destination |
| Switch | about 115 | 2 | Every mover's kernel changes two addresses |

No timer or pacer is on this path. All daemons of a host share the RTNL lock, which probably explains the two kernel steps.

## Changes

1. The border node attaches to the destination when it orders the move, so the routes cross together with the grant. The grant
   would have attached it anyway. Without a grant it retires like any other identity.
2. In a merge, the Confirm and Notify waves start with Announce. Each node holds them until it has the route that they
   confirm, and Switch still waits for all three.

| Cumulative | Simulated 2,500 + 1,200, 16 seeds: median / worst `settled_s` |
|---|--:|
| Before | 0.39 / 0.51 |
| 1 | 0.31 / 0.40 |
| 1 and 2 | 0.28 / 0.40 |

Real daemons, 680 + 320, 5 seeds, alternately, on a 32-core host with a load average of 70 to 190 from other work:

| Median / worst | Attach, ms | Announce, ms | Rest of Confirm, ms | `settled_s` |
|---|--:|--:|--:|--:|
| Before | 102 / 192 | 142 / 176 | 120 / 130 | 0.85 / 1.17 |
| After | 26 / 83 | 177 / 347 | 45 / 143 | 0.81 / 0.87 |

The two steps are shorter, but Announce now shares the processors with Confirm, and the total is within the noise. The full-size
merge was not repeated with real daemons. The limit of 0.25 s counted the round trip that change 1 removes, so it is now 0.20 s.

## Not built

The larger network could forward the request to its new root instead of redirecting it. The reference merge has no redirect.
