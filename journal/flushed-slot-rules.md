# A flush of the routing rules resets connections on a former gateway

**Found by** a model tester of clients. Release 0.2.0 has it too.

**Symptom.** `ip -6 rule flush protocol 120` on a home resets its busy TCP connections through the former gateway.

**Cause.** Until the daemon restores the rules of the slots, marked packets take the present gateway. One segment suffices, so a faster repair cannot help.

**Fix.** The IPv6 routes of the two slots have different next hops, and a rule drops a packet of the former slot that has the present slot's. TCP repeats it after the repair.
A next hop for the *former* gateway would have dropped packets at every change, since the table changes before the routes. IPv4 has no such rule: its routes have no next hop, and this was not tested there.

**Test.** `test_connection_on_the_former_gateway_survives_a_flush_of_the_routing_rules`.
