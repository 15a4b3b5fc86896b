# A LAN that `interfaces` also matches does not stay with its IPv6 gateway

- **Found by** a model tester of the operator's tools.
- **Symptom:** when a nearer gateway appears, the LAN's IPv6 flows move to it at once. UDP gets another public address, and TCP hangs. In 0.2.0, TCP gets a reset.
- **Cause:** the transit rule of the LAN interface also matches the router's own prefix, so the LAN's packets follow the hop-by-hop default route and not the session.
- **Fix:** a rule between the slot rules and the transit rules sends the own prefix to the main table. Like any other LAN, it then also takes the router's own uplink.
- **Test:** `test_lan_that_matches_interfaces_stays_with_its_gateway`.
