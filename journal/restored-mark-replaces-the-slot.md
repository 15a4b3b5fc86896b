# A restored connection mark defeated the pinning of connections

**Found by** a model tester of gateways. Release 0.2.0 has it too.

**Symptom.** With `meta mark set ct mark` in a home's prerouting hook, a change of the gateway reset its established IPv6 connections, and new IPv4 connections timed out.

**Cause.** That rule can run after `inet vento_pins`, and bits 24 to 26 and 29 mean different things in the two marks.

**Fix.** Chains of priority 999 in the prerouting and output hooks clear those bits where the connection mark has them, and mark the packet again.
The counters of received traffic follow them.

**Open.** The late chains skip a packet that has another program's mark and none of those bits. An added bit would defeat a rule such as `fwmark 1 lookup vpn`,
and send that traffic to the mesh. An IPv6 connection in slot 0 whose restored mark has other bits therefore still takes the next gateway, and is reset.
`test_connection_with_an_own_restored_mark_survives_an_outage` is the expected failure.

**Cost.** Two more base chains on a client, and a second route lookup for each forwarded TCP packet while there is a former gateway.

**Tests.** `test_connection_survives_an_outage_beside_a_rule_that_restores_marks` fails without the fix, for both hooks.
`test_routing_rule_for_a_mark_applies_beside_a_former_gateway` covers the exception.
