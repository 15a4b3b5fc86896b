# An uplink on a mesh interface broke transit to fixed prefixes

Found by the model tester of gateways. Transit packets were dropped or masqueraded.

**Cause.** The firewall told leaving from staying by the output interface alone.

**Fix.** A packet whose next hop is another daemon stays in the mesh, unless that daemon is the router of an uplink.

**Tests.** `test_transit_to_a_fixed_prefix_crosses_an_uplink_that_is_a_mesh_interface`.
