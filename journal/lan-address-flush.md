# An address flush ended the LAN's IPv6

- **Found by** the model tester of the field.
- **Symptom:** after `ip address flush` on the LAN interface, hosts lost their router and new hosts got no address.
- **Cause:** only the stable address was restored. Hosts ignore an advertisement whose source is not link-local.
- **Fix:** advertisements name their source. If the interface has no link-local address, the daemon adds the last source, or else the one that its MAC address gives.
- **Test:** `test_lan_recovers_from_an_address_flush`.
