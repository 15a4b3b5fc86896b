# An alternative name as `lan-interface` was half applied

- **Found by** the model tester of the operator's tools.
- **Symptom:** hosts got addresses, but no IPv4 and no echo requests, and `doctor` passed.
- **Cause:** netlink resolves alternative names. nftables and `/proc/sys` do not.
- **Fix:** the daemon replaces the name by the primary one, at the start, at a reload and after link changes.
- **Test:** `test_lan_interface_may_be_an_alternative_name`.
