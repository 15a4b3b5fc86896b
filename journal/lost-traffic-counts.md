# A client's first packets did not always start a gateway session

- **Found by** `test_new_connections_work_after_a_gateway_fails`, which failed in 6 of 40 runs, and in 0 of 40 with the fix.
- **Symptom:** after a short exchange with the Internet, `ipv6_gateway` stayed `null`.
- **Cause:** a replacement of `vento_edge` reset counters that the daemon had not read yet. Selecting the IPv4 gateway causes one.
- **Fix:** `EdgeFirewall` reads the counters before a replacement, and reports their totals.
- **Test:** `test_packet_before_a_replacement_of_the_firewall_starts_a_session`.
