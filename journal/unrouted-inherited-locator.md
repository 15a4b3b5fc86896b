# A restarted node prefers an unrouted locator while Notify waits

**Found by** the **simulated** `move-timeouts` seed 30300171.

**Symptom.** Flows to a node were out for 14 s.

**Cause.** All members of a group restarted, so their inherited locators had no routes after 4 s. They joined other networks, and Notify waited for paused daemons until its timeout of 15 s.

**Attempt, not kept.** A node without a slot, and without a membership in the level 1 group of an inherited locator, switched after 3 s. The outage in the replay fell to 2.1 s.
The only member of a group meets the same condition, although the parent routes its inherited locator. It would prefer a locator that the nodes behind a paused daemon cannot reach.
The inherited routes do not tell the cases apart, because aggregation omits the members behind a single next hop.

**Fix.** The parent's routes do tell them apart. It routes an inherited locator as its whole child, which works only while no other node originates that child.
Otherwise the locator now goes together with its stale routes, whether or not the node has a grant. After the switch it drains as before.

`move-restarts` 82000078 had the same cause, although it looked like a wrong retirement. The four last members of a group were killed for 24 s, and kept their unrouted locators for 7 s.
The checker saw the hub remove its own first, over 10 s after the fault. It now reports that disconnection as inconclusive, since the fault ended the group.

| Failures under the timings of seeds 1 to 24, simulated | Before | After |
|---|--:|--:|
| 82000078 | 14 | 0 |
| 50200993 | 18 | 0 |
| 30300171 | 8 | 2 |

The two remaining failures, in which the source of a flow has no route at all, are not traced.

**Not built.** An export of each such locator would keep it reachable until its replacement, and avoid the remaining outage of up to 4 s.

**A second failure of that scenario.** Under 3 of 24 timings of a later build, the hub still had its group. It spent 6 s on a reclaim, 3 s at a full group and 2 s in Notify, and its backlog held the leaves throughout,
so stable flows were out for up to 16 s. Giving up the hub's locator changed nothing. Its wait now extends the backlog for only 4 s, and the worst outage of 36 timings is 10.2 s.
