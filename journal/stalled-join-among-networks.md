# A stalled join waited for networks that were already admitted

**Found by** the simulated fault campaign, in `mixed` seed 8102266.

**Symptom.** Ten nodes started behind a stalled join, next to 20 small networks. The last had no locator for 12.4 s.

**Cause.** Each routed network above 16 lengthened the wait, so that a crowd founds networks no faster than the mesh admits them. Networks from before the wait need no admission any more, but counted too.

**Fix.** Up to 48 networks that the node routes within its first 2 s do not count.

**Still open.** When more than about 28 nodes wait behind stalled joins at once, or the adjacent network keeps growing by 64 nodes, the wait still exceeds 12 s, up to 27 s.
A shorter one gives a locator that nobody routes yet, because admission is the limit. Without the second rule, real mass starts founded up to 278 networks and settled later: see [stalled-joins.md](stalled-joins.md).

**Test.** `JoinTimerTest.NetworksFromBeforeTheWaitDoNotDeferTheTimeout`. In `tests/mesh/test_stalled_crowd.py`, the crowd of 50 is expected to fail: its last node waits 20 s in the simulator.
