# `doctor` missed a reload that the service refused

**Found by** a model tester of the operator's tools.

**Symptom.** After a failed `systemctl reload`, `doctor` said that the configuration was in force, and `reload_error` was null.

**Cause.** `--check-reload` failed before the SIGHUP, so the daemon never read the file.

**Fix.** The unit sends SIGHUP first. The daemon refuses a bad file as a whole and records the reason. The check then fails for the same reason.

**Test.** `test_service_reload_and_doctor_report_the_same_result`.

**Open on OpenWrt.** The init script logs a refused UCI change and keeps the generated file, which the daemon reloads without error (`test_status_reports_a_refused_uci_change`, expected to fail). The refused file cannot replace it, because procd would respawn the daemon with settings that the firewall does not have. A fix needs a control command that reports the refusal, and was not attempted.
