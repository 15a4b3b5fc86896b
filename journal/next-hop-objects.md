# A gateway ignored routes that name only a next-hop object

**Found by** a model tester of clients.

**Symptom.** With `net.ipv4.nexthop_compat_mode=0` and default routes that use next-hop objects, a gateway stayed in `no_route`. The kernel's default, 1, worked.

**Cause.** In that mode the kernel reports such a route without its interface and next hop, and the daemon did not read `RTA_NH_ID`.

**Fix.** Once `UplinkTable` has seen such a route, it dumps and follows the next-hop objects, including groups. A change of an object that a route uses causes a new dump of the routes.
Until then it makes no further request.

**Limit,** from the code. In that mode a health check does not follow a routing rule to a default route with a next-hop object, and tests the main table's route.

**Tests.** `test_gateway_announces_a_route_that_has_only_a_next_hop_object` and `test_gateway_follows_the_next_hop_objects_of_its_default_routes` fail without the fix.
