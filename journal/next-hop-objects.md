# A gateway ignores routes that name only a next-hop object

**Open;** no fix was tried. **Found by** a model tester of clients.

**Symptom.** With `net.ipv4.nexthop_compat_mode=0` and default routes that use next-hop objects, a gateway stays in `no_route`. The kernel's default, 1, works.

**Cause,** from the code. In that mode the kernel reports such a route without its interface and next hop, and `parse_routes` does not read `RTA_NH_ID`.

**Fix to try.** Dump and follow the next-hop objects, including groups, in `UplinkTable`.

**Test.** `test_gateway_announces_a_route_that_has_only_a_next_hop_object` is expected to fail.
