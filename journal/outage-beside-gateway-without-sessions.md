# An outage reset TCP if the next gateway had no sessions

**Found by** a model tester of clients. A regression: in 0.2.0, a gateway with `no-stable-address` dropped those packets.

**Symptom.** A cut of 2 s on the way to the gateway ended established IPv6 connections.

**Cause.** A client kept a silent gateway only as the former one of a new session. For a routed gateway without sessions it ended its session at once.

**Fix.** The session stays for the usual 50 s. `inet vento_pins` marks all packets but those of its TCP connections, and a rule gives them the hop-by-hop route.

**Cost.** Bit 29 of the packet mark. When the gateway answers again, connections that were opened meanwhile end, even if the other gateway is nearer.

**Tests.** `test_connection_survives_an_outage_beside_a_gateway_without_sessions`, `OnlyAnAcceptanceReturnsToABypassedGateway`.
