# The return of a hub with 600 leaves

## Problem

With real daemons, a hub that had lost power for 10 s passed in none of five seeds. All nodes were reachable after 7.9 s or never, and the
hub took 19 to 29 MiB. The simulator has no CPU time, and passed in 0.23 s. Its trace showed the cause: 188,000 route writes in those 0.23 s.

Each isolated leaf exports its locator. The returning hub sent each export to all other leaves, in the moment before their quorums were back.
A leaf without a voter had an `unreachable` route for its groups, so it installed every export and removed it again.

## Options

| Option | Verdict |
|---|---|
| Send no export over a new link for a while | Not built. If the quorum does not return, the same flood follows |
| An owner ignores the exports of the children that it reaches | Kept for [false suspicions](false-suspicion.md). The hub owns a group only once most of its leaves are back |
| A leaf forwards its groups to its neighbor, and asks for no exports | Chosen. The leaf decides, because only it knows whether it has a default hop in every group |

A leaf that is its group's highest voter has no default hop, and needs the exports. Every voter is in that state when the link returns,
so a leaf asks for nothing in the first second of an adjacency.

## Gains

Each row adds to the previous, and is one run of seed 5101 with real daemons. The 32-core host was shared and saturated, so the times are noisy.

| Change | All reachable | Peak RSS of the hub |
|---|--:|--:|
| Owners ignore redundant exports, and leaves get no exported locators (845 simulated route writes) | 1.4 s | 13.7 MiB |
| A new neighbor gets no export before its first summary, and a leaf no exported group | 1.4 s | 9.7 MiB |
| A leaf is told only the end of the origination that it uses | 1.0 s | 12.2 MiB |

The last change lowered the peak heap from 6.5 to 5.1 MB under `heaptrack`. The RSS varies by more than that between runs.

With all changes, seeds 5101 to 5105 each passed on their first run. All nodes were reachable after 1.6, 1.1, 2.5, 1.2 and 1.3 s, and the hub took 8.8 to 10.0 MiB.

## What remains

- The hub exceeds 8 MiB. No container dominates: the largest are the link sessions (1.2 MB), the routes (0.6 MB) and the relay queues (0.5 MB).
- The hub uses 4.3 s of CPU time in its first 6 s, half of it in `sendmsg`. 30% is the kernel's linear search of 600 `fe80::/64` routes.
  A /128 route to each neighbor should avoid that. We did not add one, because a real hub has few interfaces with many neighbors each.

## Longer outages

After about 25 s each leaf has founded a network, and the return is a merge of 600 networks. That is not fixed. On the saturated host, with relay backlogs of
up to 3.9 s, all were reachable after 1.7 and 3.0 s (outages of 35 s), 24 s (70 s) and 14 s (400 s). The promises held. The logs show two causes:

- The hub joins one leaf's network. Its view still counts one node, so it leaves on the tie for another. Meanwhile the leaves fill the first network,
  and the hub waits behind them to return.
- That first leaf coordinates all 600 joins and founds every sibling, over its one link. In one run it handed over to the hub only after 10 s.

Counting the second node from the routes removed the hub's moves, in six simulated and four real runs. The real ones took 3.8, 4.4, 11.2 and 11.6 s after an outage of 35 s,
which is no gain, so the change was not kept. We would add a hand-over: a leaf that coordinates passes that role to its neighbor before it places a burst of joiners.
