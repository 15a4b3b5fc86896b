# A flap of `vento-stable` reset connections through the former gateway

Found by a model tester of clients, on a home whose path to the present gateway has an MTU of 1,280.

**Cause.** The route of the former slot vanished with the device, and its packets fell through to the main table. The default route
of a fragmented session leads to `vento-lookup` and had survived, so the daemon sent them to the present gateway.

**Fix.** The IPv6 table of the former slot ends with a blackhole route.

**Test.** `test_former_gateway_packets_take_no_fragmented_session_while_the_tunnel_is_down`.

**Cost.** One route.
