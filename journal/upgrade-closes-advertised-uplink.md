# The upgrade of a gateway closed its IPv6 uplink

- **Found by** a model tester of the operator's tools.
- **Symptom:** clients lost IPv6 until the upstream router answered a solicitation, or for 12 s.
- **Cause:** an uplink counted as known only with the record in table 123, which 0.2.0 does not write.
- **Fix:** a default gateway records a withdrawal too. The probe route without either record shows a default gateway of 0.2.0, whose uplinks
  were open, and they stay so. A restart during the wait for an advertisement still opens nothing.
- **Cost:** one `throw` route while the default is withdrawn. An advertised site prefix stays open, as under 0.2.0, until the first advertisement.
  A gateway with `no-stable-address` has no probe route, and still waits.
- **Tests:** `test_upgrade_keeps_an_advertised_uplink_open`, `test_restart_does_not_open_an_uplink_that_awaits_its_advertisement`.
