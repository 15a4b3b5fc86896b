# A restored file made a gateway advertise a default route on its uplink (partly open)

- **Found by** a model tester of the operator's tools. 0.2.0 has no such file.
- **Symptom:** if a restored `lan-prefixes` named the interface that is now the uplink, hosts there got a default route of low preference through the gateway for 30 minutes.
- **Cause:** the final advertisements on a former LAN kept the default route if the interface had another subnet, because another program may advertise that from the same source.
  An advertisement can only create or withdraw that route, and an uplink has another subnet too.
- **Fix:** they withdraw it if an IPv6 default route of any table leaves through that interface, other than [one through a mesh router](former-lan-with-another-router.md).
- **Cost:** a dump of the IPv6 routes when the advertisements on such an interface start. If another program advertises the router on the link of its own default route,
  the hosts lose that route until the program's next advertisement.
- **Open:** an uplink with an IPv6 subnet and no IPv6 default route, or only a multipath one, still counts as a former LAN.
  So does one whose default route leads to a mesh router's LAN, or has only a nexthop object (`nexthop_compat_mode` 0; found by a model tester of this fix, no repair attempted).
- **Rejected:** advertisements from an unused link-local source would leave every default route as it is, but could not withdraw the route to `fc00::/8`.
- **Tests:** `test_restored_prefix_file_makes_no_default_route_on_an_uplink`. `test_restored_prefix_file_makes_no_default_route_on_a_site_link` and
  `test_restored_prefix_file_makes_no_default_route_on_an_uplink_with_a_next_hop_object` are expected to fail.
