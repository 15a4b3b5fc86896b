# A restored connection mark defeats the pinning of connections

**Open;** a fix was undone. **Found by** a model tester of gateways. Release 0.2.0 has it too.

**Symptom.** With `meta mark set ct mark` in a home's prerouting or output hook, a change of the gateway resets its established IPv6 connections, and new IPv4 connections time out.
With that rule in the forward or postrouting hook, a model tester of the gateway fixes saw the failover of TCP-only IPv4 traffic take 12 s, not 1.2 s.

**Cause.** The rule can run after `inet vento_pins`, and bits 24 to 26 and 29 mean different things in the two marks. Bit 26 makes the counters attribute a packet to the former gateway.

**Failed attempt.** Chains of priority 999 cleared those bits and marked the packet again. That passed the first test below, but the second tester found two regressions:

| Regression | Test |
|---|---|
| [A gateway with a LAN misrouted its clients' IPv4 replies](replies-to-a-former-gateway.md), in plain use | `test_former_gateway_of_a_gateway_does_not_take_the_replies_to_its_clients` |
| A connection whose restored mark selects a second uplink got a slot, and stalled | `test_routing_rule_for_a_restored_mark_applies_beside_a_former_gateway` |

A late chain sees translated addresses, and cannot tell whether another program's mark selects a route. The chains ran on every client with a former gateway,
while the bug needs a rule that the manual forbids, so we removed them.

**Fix to try.** Use disjoint bits for the two marks. That needs more bits than the daemon reserves.

**Tests.** `test_connection_survives_an_outage_beside_a_rule_that_restores_marks` is expected to fail. Since IPv4 connections are [pinned by their lease](udp-pins.md), new ones work, and `test_ipv4_failover_is_quick_beside_a_late_rule_that_restores_marks` passes.
