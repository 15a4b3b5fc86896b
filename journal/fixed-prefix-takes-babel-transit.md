# A fixed prefix took Babel's transit traffic (partly open)

**Found by** a model tester of the edge fixes, with babeld.

**Symptom.** Two Babel routers in `fd12::/64` lost each other across a home as soon as a gateway announced `fd00::/8`.

**Cause.** The rules for table 123 matched all of `fc00::/7`, and precede even the longer routes of the main table.

**Fix.** While another protocol has IPv6 routes through a mesh interface, the rules match only the two mesh spaces. The first version always did so,
and would have let a withdrawn gateway drop the traffic between two announced sites in meshes without Babel too.
The second did so beside any static route through a mesh interface, as a model tester of the late fixes found. A static route now counts only inside a learned
fixed prefix; `test_static_route_affects_site_transit_only_inside_a_fixed_prefix` fails without that.

**Cost.** On such a router, transit traffic from an announced site follows an own route to a fixed prefix, as in 0.2.0.

**Open.** Transit traffic from a mesh address still follows the fixed prefix instead of a longer Babel route. A rule cannot select by the output interface, so table 123
would need a `throw` route for each of Babel's, of which the daemon keeps only 32 for each interface. That was not tried.

**Tests.** `test_babel_transit_follows_its_route_inside_a_fixed_prefix` and `test_site_transit_follows_the_learned_route_unless_babel_has_routes` fail without the fix.
`test_transit_from_a_mesh_address_follows_a_longer_babel_route` is expected to fail.
