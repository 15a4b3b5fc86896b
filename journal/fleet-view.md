# A view of the fleet

## Problem

A backbone link fell from 264 to 8 Mbit/s, and the map showed nothing. Lost routers vanished from it. The target was 6,000 routers in 10 s on the peak profile.

## What runs where

The daemon passes on about 45 more bytes for each router. Comparison, metrics and the page are in `ventoctl`, which reads its own saved output. A history in the daemon was rejected by
reasoning: it needs flash and a clock, and is lost with the router that one wants to ask.

The traffic of a link is that of its interface, which the daemon samples anyway. On a sector only the leaf's figure is the link's, so `ventoctl` takes the lower of the two ends.

## Speed

All figures are simulated: 2,000 routers on the peak profile, one run for each row, with the same collectors in turn.

| Reports | From a 62 Mbit/s link | From a leaf without a measured rate | From a router whose paths are slow | Six others |
|---|--:|--:|--:|---|
| Within the 20% of control traffic | 3.3 s | 65 routers a second; not finished after 21 s | Not run | Not run |
| Urgent if every link of the path has 3 Mbit/s | 2.4 s | 1.7 s | 10.0 s | 1.1 to 1.8 s |
| Always urgent, with a weight for slow paths (chosen) | 2.5 s | 1.7 s | 3.3 s | 1.1 to 1.6 s |

The first row has the hierarchy from before the planned cold start. The first guess was that the reports had to shrink. They have about 200 bytes, of which 30 could go, and
the leaf's share of its sector was 13 kB/s, so no encoding would have sufficed.

With the chosen design, four collectors took 3.8, 2.6, 2.5 and 8.4 s for 6,000 routers (one seed). The same run without collections had the same outages: none to locators, and 10.5 s
to a stable address. Across the 256 kbit/s bridge of a 680 + 320 merge, 680 routers took 3.6 to 5.6 s, against 45 to 56 s in the [first design](topology.md) at light load.

| Seeds 1, 2, 3 of that merge | `reachable_s` | `settled_s` |
|---|---|---|
| No collection | 0.17, 0.39, 0.19 | 1.01, 1.02, 0.92 |
| Collections from 0.5 s before the link | 0.17, 0.38, 0.19 | 0.92, 0.99, 0.93 |
| Collections from 0.2 s after it | 0.17, 0.39, 0.19 | 0.96, 1.05, 0.92 |

Reports share their queue with lookups. The window should bound that delay at about 0.2 s; it was not measured.

## The cause of a renumbering

A merge order has its link, and the binding takes it to the members in nine bytes. The coordinator of a split does not know the lost link, so the node beside it sends a notice.

| Attempt | Result, with a split between two stars in groups of four |
|---|---|
| To the children of the lowest failed group | A node that moved alone had no cause |
| Down to every node of that group | 45 of 200 cases had none: an intact group behind the hub moved with the failed level above |
| From the highest failed group that the lost neighbor was in (chosen) | 0 of 200 |

## Next

1. `ventoctl` holds the graph as JSON trees: 31 to 56 MB for 6,000 routers on x86-64, too much for the smallest routers. Structs and a streaming parser would take a fraction.
2. A division or a migration path names no cause, since the coordinator knows only the joiner's incarnation. Nor does a split whose smaller part holds the quorum.
3. No collection of 6,000 real daemons was run. The simulator omits the JSON of the control socket.
