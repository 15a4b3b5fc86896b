# Open: the upgrade of a gateway withdraws a fixed prefix until its first health check

- **Found by** a model tester of the operator's tools.
- **Symptom:** with a health check that answers in 400 ms, a second gateway took the prefix and reset its connections. Answers in 100 ms reset none.
- **Cause:** 0.2.0 does not record its announcements in table 123.
- **Fix:** none in the daemon. The routes of 0.2.0 are the same for an announced and a withdrawn prefix. Adopting every configured prefix would
  let a gateway with a failed uplink take the connections of a working one for 1.45 s. An upgrade without `health-check`, followed by a
  reload with it, lost nothing in the same test, and is an upgrade step.
- **Tests:** `test_upgrade_keeps_a_fixed_prefix_until_its_first_health_check` is expected to fail.
