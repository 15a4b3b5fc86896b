# Aggregating kernel routes

## Problem

A profile of 3,700 daemons on one host put 47% of their time in route writes. The kernel walks the list of all rtnetlink
subscribers for each write, and every move rewrote about 70 routes on every member. More than half of the nodes are leaves,
whose 70 routes all have one next hop. On a router the same writes cost less, but they still precede every confirmation.

## Options

| Option | Result |
|---|---|
| Omit a route if the enclosing route has the same next hop | No gain alone: the enclosing route of an own group is `unreachable` |
| Point an own group at its most common next hop | Two members can choose each other, so a packet to an unassigned address loops |
| Point it along the anchor route | Loop-free, but identities change the anchor's cost every few seconds, and each change rewrites a table |
| Point it towards the coordinator (chosen) | The routes form a tree, and the coordinator alone has the `unreachable` route |

Only the last was built. Mean kernel routes at 680 + 320 fell from about 60 to 7.5. It was measured on real daemons
only together with the changes in [mass-start.md](mass-start.md), which took the cold start from 5.1 s to 2.5 s.

## What it broke

- A restarted daemon inherits an aggregated table, and cannot tell an own group from a remote one. My first filter postponed
  every group route until all former next hops had returned. The node then advertised routes that it had not installed: two
  campaign scenarios looped under 22 and 53 of 100 seeds. Postponing only the routes of a neighbor whose group is being
  rejoined took both to 0.
- A packet to a released locator used to end at the first `unreachable` route. It now met a stale route on its way to the
  coordinator, and bounced. The owner's neighbors therefore make that /128 `unreachable` until the stale routes expire.
