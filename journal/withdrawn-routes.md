# What a node does with a withdrawn route

This continues [loop-free-routing.md](loop-free-routing.md). Figures are **simulated** unless they say otherwise. "Before" is `d19d5ba`.

## Problem

Two of three cold starts of 3,700 real daemons had not settled after 35 s. In their records, the durations of Confirm have peaks at 1, 2 and 3 s, so timeouts ended them.

The first guess was that waves wait for unrelated permits. That was true, but only half of the cause. Neither 60 ms of jitter nor staggered starts gave the simulator those peaks.
A trace of every entry that had waited 0.7 s for a permit showed the other half: 17,284 lines in one cold start of 1,500 nodes, nearly all for prefixes that **no longer existed**.
95 real daemons showed the same entries.

1. When a group gave up its old prefix, each member selected a neighbor that had not heard of it yet. The last of those selections stayed for 4 s as stale routes, often in cycles.
2. After 100 ms, each node with a user asked its enclosing next hop for a permit for each of the removed locators. That made further users, and the requests ended on those cycles.

## Each step

One cold start of 1,500 peak nodes without CPU limits, one seed. Each row adds to the previous. The link costs changed after the fourth row.

| Build | Trace lines | Cold start, s |
|---|--:|--:|
| Before | not traced | 12.9 |
| A wave waits only for its own prefix | 17,284 | not recorded |
| Only the end of a withdrawn path asks; the others wait 1 s | 9,098 | 3.1 |
| A stale route selects the installed next hop (not kept: the 1 s still expired before the 4 s) | 14,209 | 3.2 |
| A stale route is no selection, and yields to a request. The others wait 5 s | 5,134 | 3.1 |
| Former members select no path to their old prefix | 2,617 | 3.4 |
| A former locator waits only 100 ms (not kept) | 14,625 | 3.7 |
| It does so only if its node has left the group | 3,035 | 3.3 |

Packets per node fell from 914 to 623. The first step by itself, with 700 nodes and two seeds each:

| Case | 0.3.0 | Before | After |
|---|---|---|---|
| Starts within 2 s: 90th percentile of Confirm, s | 0.07, 0.07 | 0.20, 0.18 | 0.07, 0.07 |
| 40 MIPS and 60 ms of jitter: cold start, s | over 120 | 97, 105 | 84, 76 |

## Stalls

Every traced violation was a route that worked and was replaced by one that drops.

| Cause | Rule since |
|---|---|
| A bypassed route left while the enclosing one was still `unreachable` and waited for its permit | It stays for up to 15 s |
| A group's own `unreachable` route replaced a working one before the longer routes had permits | The working one stays until a user needs a lower rank, and suspect longer routes count |
| A node gave up a working route to break a cycle, without having the longer routes | Only a default hop yields |
| A node had no default hop because the neighbor might return the packets | Permits prevent that loop, so the test applies only to 0.3.0 |

Violations on 200 nodes with stalls of 4 s, in the three seeds that were traced: 5, 5, 6 before; 3, 2, 2 with the first rule; 0, 0, 1 with the next two.

## Holds

Six hubs of 200 nodes lose power for 1.5 s, in 6 seeds, with the detection of late links. Each row is by itself unless it says otherwise.

| Build | Undelivered packets | Longest outage, s | Packets per node |
|---|--:|--:|--:|
| The holds as before | 1,792 | 0.62 | 1,778 |
| **None after the origin has yielded** | 1,690 | 0.52 | 1,777 |
| None after any hint | 1,700 | 0.48 | 1,780 |
| None at all on fast links | 1,627 | 0.52 | 1,867 |
| Offers for exports | 1,757 | 0.62 | 1,770 |
| None after any hint, and offers for exports | 1,684 | 0.52 | 1,776 |
| The same, and default hops that may return packets (kept without the other two) | 1,633 | 0.52 | 1,772 |

When the cost of a merge's bridge rose, every path behind it got worse and every stale one looked better. At 3,700 nodes, some had no route for over 1 s. Such a hold now lasts 2.5 s.
In two merges of 1,200 + 900 nodes, the route changes 7 to 9 s after the merge went from 16,300 to 3,200 and from 2,600 to 2,700. That is weak evidence, and no full-size run isolates it.
Eight cold starts of 600 nodes took the same time with it, 2.2 s; a ninth of 900 nodes took 4.5 s instead of 2.6 s, which is not traced.

## Result

The last column also has the other changes of this release, above all planned cold starts and late links.

| Case | 0.3.0 | Before | `63bbc76` |
|---|---|---|---|
| 200 nodes, stalls of 4 s, fresh seeds: violations; undelivered packets | | 2, 3, 5; 1, 3, 1 | 0, 0, 0; 0, 0, 0 |
| The hubs above: undelivered packets; mean of the median outages, s | 3,092; 0.34 | 3,679; 0.37 | 1,529; 0.21 |
| Longest outage by seed, s | 0.51, 0.46, 0.48, 0.62, 0.55, 0.44 | 0.48, 1.11, 0.51, 0.71, 0.56, 0.44 | 0.12, **1.09**, 0.48, 0.38, 0.33, 0.37 |
| Loops in those runs | | 73 | **33** |
| 100 and 200 nodes on 256 kbit/s: cold start, mean of 6, s | 29.8 | 50.6 | **33.4** |

On those slow links, no offers (32.8 s), batched requests (34.1 s) and the short hold (33.6 s) changed nothing.

**Real daemons** in a ring of 7, three runs each at a host load of 40 to 75. 40 of them with stalls of 4 s lost nothing and had no loop, in one run.

| Case | 0.3.0 | After | Half of each |
|---|---|---|---|
| A reboot of 0.1 s: longest loop, ms | 0, 77, 35 | 0, 0, 0 | 38, 21, 29 |
| Undelivered packets | 158, 76, 104 | 26, 48, 37 | 33, 44, 49 |
| Carriers flap: longest loop, ms | 0, 13, 0 | 0, 0, 0 | **43, 56, 99** |
| Undelivered packets | 351, 348, 373 | **397, 375, 392** | 317, 337, 342 |

Thirty half-upgraded daemons with rebooting hubs looped for 175 ms in one run on a saturated host, where 0.3.0 alone had no loop.

Side by side at a lower load, the half-upgraded ring looped for 28 to 35 ms, and for 11 to 17 ms with `d19d5ba`. The one loop that was read began when an upgraded node switched to an old neighbor without a query.

## The copy of an enclosing route

A renewal for a prefix without a route copies the enclosing one. To close a loop, that copy was later made to drop its packets when the enclosing route changes. In a merge across a filled bridge, an exempt leaf got a user and renewed its routes,
and its hub's /80 changed before the copy's permit had crossed. That failed 2 of 200 seeds of `faults-across-filled-bridge`, and none before the change.

The enclosing route now waits for a selected copy. A wait of 4 s was 0.2 s too short on a bridge of 64 kbit/s with 10% loss, so a route that would become `unreachable` waits 15 s, as it does for other longer routes.
The first 100 of those seeds then passed, but other changes had redrawn them. The unit test fails without the rule.

## What stays

| Mechanism | Why |
|---|---|
| Holds | Without them, stale paths replace each other, which drops packets although it cannot loop |
| Queries | Two adjacent identities must not each take the other for the remaining origin. That is a property of the selection |
| The restart filter | A first upgraded router has only neighbors without permits |
| Stale routes | They carry the traffic through a restart |

## Open, in order

1. **A short reboot still loops** until each former user has a new adjacency. No rule on routes can close that, since the rebooted node does not know its former users, and a
   user cannot tell a reboot from a stall. It needs a fence. The ingress filter admits a neighbor's frames at its first hello; after a start without inherited routes, it should wait for that
   neighbor's PermitBatch::is_complete. The simulator and the checker then need the admitted links. After that, any loop can fail a campaign.
2. **A hub that splits its group** costs about 0.35 s, because exports wait for the suspicion. In the run with 1.09 s, a member got its route from outside only after the group's next election.
3. **A slot's next holder starts at the same rank as the previous one.** Nodes that still have users of the old path must ask the new origin for a lower rank, and drop the packets meanwhile.
   In `radio` seed 7500007 on `f83a773` that crossed links with 66 and 84% loss, and took up to 3.7 s. An origin's rank should fall with each grant of the slot, so that its offers suffice.
4. **A detour waits a round trip for its permit.** A node could keep the offer of its second-best neighbor instead of releasing it.
5. **Routes to gateways' locators.** The gateway routes carry the locator already. Installing it needs a flag that 0.3.0 strips from the path, since such a router would return the packets.
   That shortens only the way out; the way back needs routes along each gateway's tree. Neither is built.
6. Every busy link between two routers gets rapid probes. A node cannot tell from its own paths whether a node behind it has a detour.
