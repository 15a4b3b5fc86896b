# A gateway dropped its own site's packets beside another fixed prefix

- **Found by** a model tester of the gateways' fixes. 0.2.0 has no such check.
- **Symptom:** two sites with `no-masquerade` reached neither each other nor a locator, and `doctor` passed. A site in `expose` on a default gateway reached no locator.
- **Cause:** in the forward hook, `fib saddr . iif` looks the source up as if from the output interface. So it used table 123, and ended at the `throw` route of the own prefix.
  Linux 7.3 does not continue with the next rule there; no other kernel was tested.
- **Fix:** if that check fails, the filter repeats it with bit 30 of the packet mark, which the rules for table 123 do not match, and then clears the mark.
  A packet with another program's mark keeps it. For such a packet, one rule for each of up to 256 interfaces outside the mesh compares the route to the source, without the mesh's rules, with the input interface.
- **First fix:** those rules applied to all packets. They see only one next hop, so a model tester of the fix found that a site with a multipath route was dropped on the other.
  They also [let the uplink forge a site](uplink-forges-policy-routed-site.md). Packets with another program's mark still have both faults (from the code).
- **Rejected:** adding the mark's bits to another program's mark. That program's `fwmark` rules would then apply to the check, and one for an uplink would confirm any source.
- **Cost:** a router that admits a prefix rebuilds its firewall when such an interface appears or disappears.
- **Tests:** `test_two_unmasqueraded_sites_reach_each_other_and_no_other_interface_forges_them`, `test_site_with_a_multipath_route_reaches_the_mesh_through_either_next_hop` and `test_site_beside_another_fixed_prefix_keeps_its_packet_marks`.
