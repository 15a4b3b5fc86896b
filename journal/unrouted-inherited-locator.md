# A restarted node prefers an unrouted locator while Notify waits (open)

**Found by** the **simulated** `move-timeouts` seed 30300171.

**Symptom.** Flows to a node were out for 14 s.

**Cause.** All members of a group restarted, so their inherited locators had no routes after 4 s. They joined other networks, and Notify waited for paused daemons until its timeout of 15 s.

**Attempt, not kept.** A node without a slot, and without a membership in the level 1 group of an inherited locator, switched after 3 s. The outage in the replay fell to 2.1 s.
The only member of a group meets the same condition, although the parent routes its inherited locator. It would prefer a locator that the nodes behind a paused daemon cannot reach.
The inherited routes do not tell the cases apart, because aggregation omits the members behind a single next hop.

**Test.** The replay in `test_open_replay_lacks_its_symptom` is expected to fail. Scenarios on chains of 9 and 20 nodes, with joint restarts and alternating pauses, did not reproduce it.
