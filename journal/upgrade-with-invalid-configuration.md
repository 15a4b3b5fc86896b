# A package upgrade stopped a healthy daemon

**Found by** the model tester of the operator's tools, with systemd in a virtual machine.

**Symptom.** With an error in `ventod.toml` that had never been applied, an upgrade left the unit failed, and `dpkg` reported success.

**Cause.** The package restarted the daemon without validating the configuration.

**Fix.** It validates it as the service's user. After an error it names the cause, and leaves the previous daemon running.

**Test.** `test_upgrade_restarts_the_daemon_only_with_a_valid_configuration`, with mocks of systemd.
