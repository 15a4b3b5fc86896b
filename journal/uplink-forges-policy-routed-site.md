# An uplink forged the sources of a site that only a routing rule reaches

- **Found by** a model's reading of the [second source check](reverse-path-ends-at-a-throw-route.md), and then reproduced.
- **Symptom:** a default gateway exposed a prefix that only `ip rule add iif MESH lookup 50` routed. A host on its uplink sent datagrams from that prefix to a locator.
- **Cause:** the second check ignored rules for an input interface, so it found the default route, which leads through the uplink.
- **Fix:** the second check uses the same rules as the first, except the daemon's own for table 123.
- **Test:** `test_uplink_cannot_forge_a_site_that_an_input_interface_rule_routes` fails without the fix.
- **Open:** nftables looks a source up as if from the packet's output interface, and cannot name another. First packets to a stable address leave through `vento-lookup`,
  so a rule for `vento-stable` alone does not protect them. The same rule for `vento-lookup` does. One case of
  `test_uplink_cannot_forge_first_packets_of_a_site_that_an_input_interface_rule_routes` is expected to fail. Packets with another program's mark still get the former check (from the code).
