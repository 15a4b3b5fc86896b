# The health checks of two prefixes interfered

Found by the model tester of gateways. A fixed prefix beside `default` was never announced, or kept a dead `default` announced.

**Cause.** An address was probed through the interface of every prefix that contains it, and any reply counted for all.

**Fix.** An address is probed once, by the route of its longest prefix. A shorter prefix uses the result only if it has no address
of its own and the same next hop.

**Tests.** `test_each_prefix_has_its_own_health_check`.
