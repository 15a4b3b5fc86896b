# A quick restart renumbered a node with a short lease

**Found by** a model tester of changed leases: with `lease-seconds` down to 5, one clean restart renumbered 6 of 7 nodes.

**Symptom.** On 7 real daemons with leases of 5 to 300 s, 5 of about 400 restarts gave the node another locator, although it took under 0.1 s. In a full group, the division then renumbered others.

**Cause.** A node gave up its reclaim 2 s before the inherited locator expires, and made no second attempt within 12 s of that time. The kernel's lifetime is rounded down when it is written
and when it is read, so of a 5 s lease 2 s or less may be left, and the node joined anew before it knew its group.

**Fix.** Each of these margins is at most half of the remaining lifetime. None of 240 restarts of real daemons then changed a locator.

**Limit.** No renewal crosses a stopped daemon, and a node leaves a locator that has 2 s left, so that it stays reachable. A lease of 5 s thus tolerates a downtime of about 1 s, and one of 10 s
the full 4 s. Simulated, 80 restarts each: with 5 s, none renumbered a node at 0.1 and 1 s of downtime and 28 at 2 s (41 before); with 10 s, none at 3.8 s.
The rest is forced. After 3.7 s without a renewal, a lease of 5 s has at most 1.3 s left. A node behind the stopped daemon cannot tell whether that returns in time.
If it waits and the daemon does not, it has no locator, and no lifetime may exceed the lease.

**Test.** `BriefFault.RestartReclaimsALocatorThatIsAboutToExpire`. `test_restart_keeps_all_locators_with_the_shortest_lease` is an expected failure.
