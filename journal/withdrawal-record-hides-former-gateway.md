# A restart removed the route to a former gateway on a router that is a withdrawn gateway itself

Found by a model tester of clients. A router with `announce = "::/0"` and no working uplink uses other
gateways. At its restart, the route of the former gateway's slot disappeared until a lookup ended, so that gateway's connections
took the present one.

**Cause.** The daemon took any route of protocol 120 with metric 2 for that route. The records of a withdrawal and of an
untranslated prefix have the same metric and no locator.

**Fix.** Only the tables of the slots count.

**Test.** `test_restart_of_a_withdrawn_gateway_keeps_the_route_to_its_former_gateway`.

**Cost.** None.
