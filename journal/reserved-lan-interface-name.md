# `lan-interface = "all"` enabled IPv4 forwarding on the whole host

- **Found by** the model tester of the operator's tools.
- **Symptom:** `ip_forward` stayed 1 after the value was corrected, and an uplink host reached the LAN.
- **Cause:** the name becomes part of a path under `/proc/sys/net/ipv4/conf`, where `all` and `default` are not interfaces.
- **Fix:** the configuration refuses the names that the kernel refuses: `all`, `default`, `.`, `..`, and any with `/` or `:`.
- **Test:** `ConfigTest.RefusesALanInterfaceThatNoDeviceCanHave`.
