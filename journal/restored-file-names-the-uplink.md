# A restored file makes a gateway advertise a default route on its uplink

- **Found by** a model tester of the operator's tools. Open, and no fix was tried. 0.2.0 has no such file.
- **Symptom:** if a restored `lan-prefixes` names the interface that is now the uplink, hosts there get a default route of low preference through the gateway for 30 minutes.
- **Cause:** the final advertisements on a former LAN keep the default route if the interface has another subnet, because another program may advertise that from the same source.
- **Test:** `test_restored_prefix_file_makes_no_default_route_on_an_uplink`, which is expected to fail.
