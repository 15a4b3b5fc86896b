# A gateway dropped its own site's packets beside another fixed prefix

- **Found by** a model tester of the gateways' fixes. 0.2.0 has no such check.
- **Symptom:** two sites with `no-masquerade` reached neither each other nor a locator, and `doctor` passed. A site in `expose` on a default gateway reached no locator.
- **Cause:** in the forward hook, `fib saddr . iif` looks the source up as if from the output interface. So it used table 123, and ended at the `throw` route of the own prefix.
  Linux 7.3 does not continue with the next rule there; no other kernel was tested.
- **Fix:** if that check fails, one rule for each of up to 256 interfaces outside the mesh compares the route to the source, without the mesh's rules, with the input interface.
- **Cost:** a router that admits a prefix rebuilds its firewall when such an interface appears or disappears.
- **Open:** a model tester of the fix found that a site with a multipath route is still dropped on its second next hop, apparently because that rule sees only the first. No fix was tried.
  `test_site_with_a_multipath_route_reaches_the_mesh_through_either_next_hop` is expected to fail. From the code, and not run: if only a routing rule for an input interface routes an exposed prefix, the uplink could forge its sources.
- **Test:** `test_two_unmasqueraded_sites_reach_each_other_and_no_other_interface_forges_them`.
