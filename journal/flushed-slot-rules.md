# A flush of the routing rules resets connections on a former gateway

**Open;** no fix was tried. **Found by** a model tester of clients. Release 0.2.0 has it too.

**Symptom.** `ip -6 rule flush protocol 120` on a home resets its busy TCP connections through the former gateway.

**Cause.** Until the daemon restores the rules of the slots, marked packets take the present gateway. One segment suffices, so a faster repair cannot help.

**Fix to try.** Drop a packet of the former gateway whose route is not that of its slot. Both routes use one device, so they need a realm that nftables can match.

**Test.** `test_connection_on_the_former_gateway_survives_a_flush_of_the_routing_rules` is expected to fail.
