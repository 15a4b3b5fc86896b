# The second source check skipped an operator's rule of priority 32762

- **Found by** a model tester of the gateways' fixes. No release has the bug.
- **Symptom:** a rule of priority 32762 routed an exposed site, and the gateway had learned a fixed prefix. A host on the uplink sent datagrams from the site's prefix into the mesh.
  The kernel gives that priority to the fourth rule that is added without one.
- **Cause:** the [second source check](reverse-path-ends-at-a-throw-route.md) avoided table 123 with a `goto` rule, which skipped all rules of priority 32762. It then found the default route, which confirmed the uplink.
- **Fix:** the `goto` is gone. On a node that admits a prefix, the rules for table 123 match only packets without bit 30 of the mark, and the check sets that bit.
- **Cost:** on such a node, a packet that another program gives bit 30 also skips table 123, so an own route can take it instead of a learned fixed prefix. A rule cannot exclude one exact mark.
- **Test:** the case 32762 of `test_uplink_cannot_forge_a_site_that_an_input_interface_rule_routes` fails without the fix.
