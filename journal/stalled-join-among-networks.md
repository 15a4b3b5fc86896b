# A stalled join waited for networks that were already admitted

**Found by** the simulated fault campaign, in `mixed` seed 8102266.

**Symptom.** Ten nodes started behind a stalled join, next to 20 small networks. The last had no locator for 12.4 s.

**Cause.** Each routed network above 16 lengthened the wait, so that a crowd founds networks no faster than the mesh admits them. Networks from before the wait need no admission any more, but counted too.

**Fix.** Up to 48 networks that the node routes within its first 2 s do not count.

**Crowds.** Over about 28 nodes behind stalled joins still waited for 12 to 27 s, because each needed a network of its own, and the mesh admits two per second.
A node whose timeout is deferred for that reason now joins one of the nearest published small networks, through the nodes in between. It draws one at random, so that they stay small.
In the simulator, the last of 50 or 150 leaves of one hub has a locator after 6 s instead of 20 s. The cost is a connectivity identity in each such network, until it has merged.

**Regression.** A model tester showed that 90 nodes behind a stall of 9 s then built a network of 8, which absorbed the 7 established nodes.
Such a join now says that it is remote. The root's coordinator commits the size that its network had before the first one, and for 50 s merges compare that size.
With 150 or 250 nodes behind the stall, or 100 next to a network of 3, the established nodes keep their network. We rejected a size limit for such joins: a large crowd would have exceeded the outage limit again.

**Second regression.** A model tester of that change linked a pair of routers to a crowd of 31 that had settled after the stalled network had failed. The limit of 1 was still in force, so all 31 renumbered.
The limit now also ends once the coordinator routes no other network. While it does, the limit applies against all networks, because ranks have to be totally ordered.

**Still open.** The crowd's own former networks have routes until their drains end, so a pair that appears in those seconds can absorb 41 nodes.
`test_draining_crowd_is_not_absorbed_by_a_pair` is an expected failure (simulated). No fix has been tried. The coordinator cannot tell which of the routed networks is the stalled one,
and with a limit against that network alone, three networks could each rank below the next.

**Cost.** The request, the table and the view have one more field each. A router with 0.2.0 ignores them. As a member it reports the full size, which can delay the merge by those 50 s.
The limit ends when a network outgrows one level-1 group, which takes about 1,800 nodes behind one stall at the default sizes.

**Limit.** While the adjacent network keeps growing by 64 nodes, a join counts as queued, for up to 27 s. Without that rule, real mass starts founded up to 278 networks and settled later: see [stalled-joins.md](stalled-joins.md).

**Test.** `JoinTimerTest.NetworksFromBeforeTheWaitDoNotDeferTheTimeout`. `tests/mesh/test_stalled_crowd.py` has the crowds,
and `SlotAllocatorTest.RemoteJoinsLimitTheRankOfARootForALimitedTime` and `TheRankLimitEndsWithoutARouteToAnotherNetwork` the limit.
