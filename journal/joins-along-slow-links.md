# Joins along slow links added up past the outage limit

All figures are simulated.

**Found by** the fault campaign, in `move-restarts` seed 93000333.

**Symptom.** Eight nodes started at once on a chain with one-way delays of up to 300 ms. The last had no locator after 12 s.

**Cause.** A node joins through a neighbor that is a member, so the joins of a chain are serial, and each takes about two round trips to the coordinator.
The 6 s timeout began only when the neighbor had joined: for the last node, about 7 s after its start. The rule for distant networks did not apply, since the distance kept halving.

**Fix.** A node that has a link with a round trip of 100 ms or more starts the timeout as soon as it routes a working network. Nodes behind it on fast links join its network as before.

| Scenario | Seeds | Outages over 12 s before | After |
|---|--:|--:|--:|
| Replay of seed 93000333 | 100 | 63 | 0 |
| 6 hops of 150 ms | 48 | 37 | 0 |
| 8 hops of 100 ms | 48 | 47 | 0 |
| 12 hops of 60 ms | 48 | 48 | 0 |

**Cost.** A region of slow links behind a stalled join founds several networks instead of one. Their nodes renumber in the merge.

**Failed attempt.** Shortening the timeout of a node whose neighbor joined late left 15 of 24 seeds failing.

**Long chains of faster links.** The n-th join takes a round trip over n hops, so 16 hops of 30 ms took 10 s. A node now also starts the timeout at once if that sum, by its distance
to the nearest network and the round trip of its own link there, reaches 6 s. Of 16 seeds each, 16 hops of 30 ms failed 13 times before, 24 hops of 30 ms 5 times and 30 hops of 10 ms 14 times; now none does.
Twelve cold starts on radio links, of 500 generated nodes and of Freifunk Leipzig, took exactly as long as before.
The cost is that the far end founds its own network more often, and the smaller network then moves. A model tester started 40 routers on and behind 20 hops of 20 ms, next to a network of 4.
In the simulator those 4 renumber under 10 of 10 seeds, and under 6 with 0.2.0. On four other chains, both versions renumber them under 9 or 10.

**Still open.** Both open chains have a round trip of 4 s or more, and a route, a lookup and the first packet have to cross them in turn.
On 8 hops of 300 ms the last locator takes 9 s instead of 19 s, but with a round trip of 4.8 s the stable address misses the limit too. 20 hops of 100 ms fail under 4 of 8 seeds instead of 6.

Seed 91000421 has another cause. Both ends have routed locators, but the lookup of a stable address fails for over 12 s while their networks go through several merges.
Its replay failed under 3 of 24 seeds before and after, and under 6 of 144 at a later commit. It needs the links that lose up to 10%: with them 6 of 48 seeds fail, and without loss none.
[lookup-during-merges.md](lookup-during-merges.md) has its trace and its expected failure.

**Test.** `tests/mesh/test_slow_chain.py`, with an expected failure for the first open chain, and `JoinTimerTest.SlowLinkStartsTheTimeoutWithTheRouteToANetwork`.
