# A refused UCI change left an OpenWrt router without a daemon after a reboot

- **Found by** the model tester of the operator's tools, in the code. Reproduced with the mocks of UCI and procd.
- **Symptom:** the reload kept the daemon running, and the next boot started none.
- **Cause:** the last valid configuration existed only in `/var`, a tmpfs.
- **Fix:** the init script copies it to `/etc/vento/last-valid.toml` when it changes, and starts from that copy if UCI is invalid.
- **Cost:** one write to the flash per configuration change.
- **Test:** `test_previous_configuration_outlasts_a_reboot`.
