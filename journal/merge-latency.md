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

The larger network could forward the request to its new root instead of redirecting it. We assumed that the reference merge has no redirect, but most do: see [the merge at peak load](merge-at-peak.md).

## A coordinator that dies in mid-merge

Seed 2962975422 took 14.9 s, and 19.2 s in a second run, instead of about 8 s. The coordinator was a hub, and its death cut off a small part
that contained the end of the bridge. The views of that part still had the size of the whole island, so its nodes did not cross the slow link.
They had a route to the other island, so they waited 8 s longer before they founded a network, and then 2.5 s for that to stop growing.

The border node now bounds the size of its part by its routes. If that is at most 192 slots, it founds a network after the rejoin delay, and
crosses once that has not grown for 0.3 s. We rejected a crossing node by node, which would put the bridge inside a level-1 group.

| Simulated 680 + 320, `settled_s` in runs that end 14 s after the kill | Before | After |
|---|--:|--:|
| That seed, and the three of seeds 1-40 with such a part | Over 14 | 8.8 to 9.5 |
| Seeds 101-140, median / worst | 7.6 / 9.6 | 7.6 / 9.6 |

Two causes of a longer time remain:

- A larger part still waits.
- A part that is cut off from everything founds its network 14 s after it detects the failure, and has two network IDs for a moment. That
  restarts `settled_s`. In simulated runs of 27 s, 9 of seeds 101-124 therefore report 18 to 21 s.

We did not shorten the failure detection. The nodes behind a dead hub wait for no answer, so only the timeout of every idle link would help.
That would gain at most 1.4 s, and more restarts of a daemon would become splits.
