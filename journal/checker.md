# Checking all pairs after every route change

## Problem

`reachable_s` is the last instant at which any connected pair lacked a working route, so the checker must decide
all-pairs reachability after every route change. At 6,000 nodes that is 36 million pairs, and a cold start has
hundreds of thousands of changes.

## Options

| Option | Result |
|---|---|
| Walk all pairs at intervals | Not built. 36 million walks per sample, and it misses a loop that lasts a millisecond |
| Walk sampled pairs | Not built. It misses the last unrouted pair, which is the one that sets `reachable_s` |
| Walk from the changed node to every address under the changed prefix | Not built. Exact, but one foreign prefix in the reference merge costs 2,500 x 1,200 walks |
| One walk per node and sibling prefix, up to the first node inside that prefix; stop at the first failure | Chosen (`src/check/reachability.hpp`). Exact, with as many walks as kernel routes |

## Figures

CPU time on synthetic hierarchical trees (40 nodes per group, 20 children above), with the routes added in random
order, each as its own step. One run each, on a shared 32-core host.

| Nodes | Routes | Cold start, with the report | One next-hop change when converged | Peak RSS, with the input |
|--:|--:|--:|--:|--:|
| 40 | 1,680 | 2.6 ms | 2.5 us | 3 MiB |
| 6,000 | 404,000 | 0.7 s | 8 us | 47 MiB |
| 60,000 | 4,920,000 | 19 s | 25 us | 467 MiB |

`vento-check` reads and judges the record of a simulated 680 + 320 merge (307,000 lines) in 0.8 s. Caching walks within
one verification was considered; these figures did not justify it.

## How it was checked

A property test compares the verdict with a naive walker under random routes, locators, kills, power losses and one-way
cuts. 4,000 seeds of 2,000 steps agreed; the test keeps 40. Of six mutants, each with one invalidation rule removed, those
40 seeds caught five. The sixth (a node enters a prefix through a route to an address that nobody holds) has its own test.

## Definitions that needed a decision

- The destination of a pair is the preferred locator. A new locator exists before it is routed, so requiring every
  locator would fail each correct move; accepting any locator would hide a node that sends from an unrouted address.
- Group membership is evaluated once per instant. A node drops a locator and reports an identity in two entries.
- An identity is needed if it connects any members of its group, other identities included. A leaked chain of
  identities is still found, because its last element connects nothing.
- A wrong guess: `moved_as_block` first compared the locators at time 0 and at the end. It reported false for a correct
  block move, because the block coalesced with its sibling 13 s later. It now compares across the change of network ID.

## The route to a reused locator

In campaign seed 9989, the route to a released locator reached its next holder by coincidence for 19 ms. The newcomer's own route
came 2 s later, so the withdrawal counted as an interruption.

| Option | Result |
|---|---|
| Exempt a newcomer for 1 s after the release | The first choice. A route that was lost in that second was never checked again, except by the 30 s limit of `route_convergence` |
| Require the walk to work again within 1 s, like any other | Seed 9989 fails. A neighbor of the previous holder keeps an `unreachable` route until the new one arrives, for up to 4 s. A newcomer at an unused locator has 30 s for its first route |
| Require it within 5 s, and also sample the next holder in the prefix with 1 s | Chosen |

## A cut that no daemon detects

During a silent cut of 1.5 s, a new identity entered a group and an old one retired. The check reported a lasting detour 60 s later,
because the old identity was gone when the link returned. With the retirement 1 s later, the same run passes as a healed split.
The group was routable whenever it was connected, so this breaks no promise. For 3 s after a split, the check therefore also tests whether
the running nodes that were members before the detour are connected. Testing them together with the current members let a permanent cut pass.
An idle link needs at least 2.4 s to detect a cut.

## The wrong part leaves behind a detour

In `silent-splits` seed 4136 at size 32, a group split 6 to 4. The 6 left, 2 of the 4 kept the prefix, and the checker reported nothing.
Only the case's own measurement timed out. Two rules each hid it:

| Rule | Why it applied | Now |
|---|---|---|
| A holder that is reconnected to the larger part need not renumber | A detour connected the parts | Parts are computed without the nodes of detours |
| Nor does one whose part is no longer smaller | Two identities retired 0.12 s after the cut, and divided the 6 into 3 and 3 | Only a later operation on the group reduces the larger part's size |

A wrong guess was that the first rule alone was the cause; with only that one changed, the run still passed.

Two other runs counted nodes for the larger part that did not belong to it.

| Node | Rule |
|---|---|
| A division had ordered it to move 0.14 ms before the split, and it switched within 1.1 ms (campaign seed 12114) | Inconclusive, if nodes that switch within 200 ms decide the sizes. Exempting only nodes that already had the new locator missed this run |
| It had restarted with a locator under a prefix that the group had left | Sizes are compared for each prefix |

## A false duplicate after a recorder stall

In one run of `nearly-full-surge` the recorder stalled for 7.3 s. During the stall 16 nodes dropped their locators, and one of
them took the same locator in a new group. Its `groups` line had the daemon's time, but the removals were stamped after the stall,
with a delay of 0 because their order was exact. The checker saw one prefix in two groups for 7.2 s.

| Option | Result |
|---|---|
| Excuse overlaps shorter than the run's `uncertainty_s` | Rejected. One stall would excuse short duplicates in the whole run |
| Write the true delay and drop the order | Rejected. It excuses duplicates inside the stall that the kernel's order proves |
| Move each `groups` line next to the addition that follows it | Rejected. Two lines and one addition can mean a change of ID before or after it |
| Give each claim's start and end an interval and an order flag | Chosen. A violation needs both starts provably before both ends |

The first version compared both starts with the first end in the record. That is wrong when the other claim's end is read later
but happened earlier, so an overlap is now judged only after the uncertainty has passed.

The same stall could also hide a duplicate: a `groups` line ended a claim before a delayed addition was read, or replaced the IDs
that the addition really had. Both now give an inconclusive finding instead of none.

The old record lacks the delays. With them filled in from the stall's start, its 2 violations become inconclusive.

A second review found the 200 ms exemption too wide, because it also excused a larger part that left as a whole. That is a violation again.
The original record of seed 12114 was such a case. The seed no longer produces it, but no daemon change addresses it.
