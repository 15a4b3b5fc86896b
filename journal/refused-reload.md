# Service managers did not learn of a refused reload

**Found by** the model tester of the operator's tools.

**Symptom.** With a changed `lease-seconds`, the daemon refused the whole reload. `systemctl reload` reported success, and on OpenWrt the firewall zone moved to interfaces that the daemon did not use.

**Cause.** `--check-config` does not know the running settings, and SIGHUP has no result.

**Fix.** Both services run `ventod --check-reload`, which gets the settings that need a restart from the daemon. Comparing the two files in the init script was rejected: it would repeat the list of those settings, and their defaults. Settings that the daemon has as flags are not compared. The check, `topology` and `netjson` need a daemon of the same version.

**Test.** `test_system_does_not_follow_a_change_that_needs_a_restart` and `test_service_unit_shares_the_host_name_and_reports_a_refused_reload`.
