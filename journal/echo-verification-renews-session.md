# An idle home renewed its session once more

**Found by** CI: `test_idle_home_contacts_its_gateway_only_after_a_restart` failed in one of four runs.

**Cause.** A client verifies that it can ping its gateway's health check host. The firewall counted that ping as the home's traffic, which
causes a renewal 5 s after the last. The test saw it only if the ping followed the gateway's restart.

**Fix.** The verification has an echo identifier and sequence number that the counters exclude. The pings to a silent gateway still count,
because their replies keep the session.

**Test.** `test_verification_of_the_health_check_host_is_no_traffic`.
