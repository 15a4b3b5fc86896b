# A cost increase looped three neighbors

**Found by** the simulated fault campaign, in `move-restarts` seed 7720054.

**Symptom.** After 80 stable seconds, three nodes forwarded to each other for 0.15 s.

**Cause.** The route of their common next hop had become costlier, and they learned that at different times. Each switched to another's path through the same node, which still had the old cost.

**Fix.** A peer also contradicts a path through it that is cheaper than its own. Nodes that are not adjacent to any common node of their paths cannot apply this rule.

**Test.** `RouteScopeTest.DoesNotSwitchToAPathThatLacksTheCostIncreaseOfAPeerOnIt`.
