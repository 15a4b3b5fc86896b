# A link that dropped packets of 1,280 bytes stayed in use

**Found by** the model tester of links. In a ring, one link dropped packets above 1,000 bytes. It kept its routes, and the log said that it delivered 1,280.

**Cause.** The MTU search assumed its lower bound, and small probes kept the adjacency.

**Fix.** The search tests the lower bound. A link that fails is suspect until a later search succeeds, and `doctor` names it. Suspicion, unlike a marginal cost, also
reroutes between the parts of a group, and renumbers nobody.

**Limit.** A full queue with a limit in bytes also drops only large packets. The test is therefore inconclusive while the link has both load and a queue.

**Tests.** `test_routes_avoid_a_defective_link_until_it_recovers[below_minimum_mtu]` and `MtuSearchTest.TestsTheMinimumMtu`.
