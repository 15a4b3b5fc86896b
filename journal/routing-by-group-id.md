# Route by group ID and derive prefixes

## Problem

Netsukuku keys its map by position. A group that moves forks an identity on every member, and each fork explores
again. For a 1,200-node merge that is 1,200 forks, a second map on each, and rules for which identity may
advertise when. Every later feature (division, split repair, restart) would have had to handle forks too.

## Options

| Option | Verdict |
|---|---|
| Fork identities, as the specification does | Not built. A move costs a full exploration inside the mover |
| Copy the map into the fork | Not built. Two copies diverge while the move is in progress |
| Key routes by group ID; a prefix is an attribute of the group | Chosen |

With the third option a node has at most one membership per group. A move adds a binding to one group's view;
members install the routes that they already have under one more prefix. A connectivity identity is a membership
that no binding implies. The first simulated 680 + 320 merge cost 6.9 kB on the bridge, with no tuning.

## What followed from it

- **Commit before attach.** The alternative is to attach first. A hub's 600 waiting leaves would then each
  learn and install a full table for a group that most of them never join. Requests are source-routed, so they
  need no membership; the grant attaches the nodes that relay it, which also keeps a new sibling connected.
- **Paths list nodes, not collapsed groups.** A collapsed path is wrong while a group is split or two groups
  overlap in a move. Node paths cost 8 bytes a hop, and give control messages a source route for free.
- **A hold time instead of withdrawal causes.** A cause that invalidates a neighbor's path is unsafe with dirty
  sets: if the link returns before the neighbor sends anything, the path stays invalid for good. A 150 ms hold on
  infeasible alternatives stops path hunting and heals by itself.
- **Variable height.** Six committees per node, most for single-child levels, would be six quorums that a split
  can divide in different ways. The root is the highest level in use, and gets a parent without renumbering.
  Nothing exists above a root, so a merge has no tables to seal.

## Mistakes

- The first version dropped a prefix's locators and routes in one flood. For some milliseconds, far members still
  had a locator that near members no longer routed, and the checker reported disconnected groups in 44 of 200
  campaign seeds. A binding now passes through `kRemoving`: locators go first, routes after a wave.
- The global scope was never enabled for export, so there were no foreign prefixes. Every promise held anyway,
  which hid it; a gateway test found it. Simulated `reachable_s` for 680 + 320 went from 0.50 s to 0.09 s.
