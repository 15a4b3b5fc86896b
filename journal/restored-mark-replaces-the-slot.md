# A restored connection mark defeats the pinning of connections

**Open;** no fix was tried. **Found by** a model tester of gateways. Release 0.2.0 has it too.

**Symptom.** With `meta mark set ct mark` in a home's prerouting hook, a change of the gateway resets its established IPv6 connections, and new IPv4 connections time out.

**Cause,** from the code. That rule can run after `inet vento_pins`, and bits 24 to 26 mean different things in the two marks.

**Fix to try.** Set the packet marks in a late chain, as the edge firewall does.

**Test.** `test_connection_survives_an_outage_beside_a_rule_that_restores_marks` is expected to fail, and passes without the rule.
