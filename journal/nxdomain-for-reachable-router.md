# NXDOMAIN for a reachable router

**Found by** the model testers of the directory and of request histories.

**Symptom.** For 10 s after one link failure, and during a daemon restart, routers that answered every ping had no name.

**Cause.** A search covered the children that have a route in their group, and then called itself complete. Packets also follow exports and stale routes.

**Fix.** A search follows the exports too. A leaf has none, so its neighbor searches for it. No control message can follow a stale route, so a router that
has one, or that reaches no quorum, marks its reply. A marked search without a match is repeated, and ends in `SERVFAIL`.

Treating a marked search as incomplete was rejected by reasoning: each router that is switched off would delay every lookup in the mesh for 4 s.

**Cost.** An absent name takes up to 4.2 s, or gives `SERVFAIL`, for 4 s after a route is withdrawn. Lookups are repeated after 1.4 s instead of 1.2 s, so that the
last attempt follows that time. While a router of 0.2.0 exports a prefix, searches are incomplete.

**Tests.** `NamedChain.NameBehindARestartingDaemonIsNotUnknown` and `NamedRing.NameInAnExportedPartIsNotUnknown` (simulated).

**Follow-up.** A model's review found that any stale route anywhere prevented `NXDOMAIN`. With one departure a second, a simulated mesh never gave it. A reply
now lists the stale prefixes, and a lookup intersects those of its searches, so only a prefix that stays stale delays it. A node that renumbers between two searches,
and is hidden in both, could be missed. Cost: up to 16 prefixes in a reply. Test: `NamedMesh.AbsentNameIsUnknownWhileRoutersKeepLeaving` (simulated).

**Follow-up.** The model tester of clients still got `NXDOMAIN` when the adjacency of a paused daemon ended. A waiting search completed in the pass that withdrew
the routes, before the kernel table had marked them stale. A step now also lists the kernel's routes that have no current one.
Test: `NamedChain.RouteThatIsWithdrawnDuringASearchCountsAsStale` (simulated).

**Follow-up.** A model tester of the edge fixes got `NXDOMAIN` at a leaf for its own neighbor, for 11 to 13 s after one cut. The leaf delegated only to a neighbor whose
summary had its network, and a router beneath a failed group reports none. The leaf then searched without exports. It now also delegates to a neighbor that is in the
network's root group, and does so for each network that it is in. Cost: none in messages or formats. Test: `RingWithOneLeafEach.NameOfItsNeighborIsNotUnknownToALeaf` (simulated), which fails without the fix.

**Open: a renaming during a silent link failure.** A model's survey of simulated meshes found it. The changed record is lost on the failed link.
The replica still has a route to the router, trusts the former record, and calls the search complete. The new name gives `NXDOMAIN` until a repeated record arrives
and the cached failure (2 s) expires. That breaks the promise that the name of a reachable router resolves. Version 0.2.0 shows it too.

| Failure, directly before the renamings | Last `NXDOMAIN` after it |
|---|--:|
| Ring of 6 daemons, one link drops everything (3 cuts) | 2.8 s |
| The same, but the link drops only the daemons' UDP packets, so it does not become suspect (2 cuts) | 12.7 s |
| Simulated ring of 10 (4 seeds) | 4.2 s |
| Ring of 6 daemons without a failure | None |

Two changes were tried, and neither was kept:

- The router repeats an unacknowledged record at each route change. That shortens the simulated time to 2.1 s, but the first wrong answers precede the route change and remain.
- The replica asks every member in each lookup, and a silent one makes the search incomplete. No wrong answer remains in the simulated ring or in the test below.
  But each lookup would cost two more messages for each router of the mesh, and one paused router would make every search incomplete.

A replica cannot tell a lost change from no change without asking. Flooding the change in the group, which was not tried, would still miss a cut that splits the group.

Test, expected to fail: `test_name_that_is_set_during_a_silent_link_failure_is_not_unknown`.
