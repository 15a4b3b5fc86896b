# A fixed prefix looped beside a default gateway

Found by the model tester of gateways. A prefix that only its gateway's default route covered became unreachable when another node
announced `default`. An enclosing fixed prefix did the same.

**Cause.** The learned route won over the gateway's shorter own one.

**Fix.** While it announces such a prefix, the gateway has a route to it for mesh sources.

**Tests.** `test_fixed_prefix_behind_a_default_route_is_delivered_beside_a_shorter_one`.
