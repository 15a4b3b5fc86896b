# `doctor` passed while UDP 26902 and 26903 were blocked

- **Found by** the model tester of the operator's tools.
- **Symptom:** stable addresses did not work, and every check was `ok`.
- **Cause:** only port 26901 was probed.
- **Fix:** the `host` report sends a looped multicast datagram to both ports on each mesh interface. The kernel's VXLAN socket
  owns 26903, so a raw UDP socket observes whether the probe passes the input hook.
- **Limits:** it needs `CAP_NET_RAW`. The probe has link-local addresses, so a rule that also matches addresses may treat it unlike real traffic.
- **Test:** `test_doctor_finds_blocked_stable_address_ports`.
