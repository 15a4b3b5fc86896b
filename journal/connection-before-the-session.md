# A connection from before the session was reset by the change to another gateway

Found by a model tester of clients, after a home and its gateway had rebooted together.

**Cause.** The first IPv6 packets follow the hop-by-hop route. The gateway needed 1.1 s to resolve the home's stable address, so the
client chose another one. Only a confirmed gateway became the former one, so the first connections got another public address.

**Fix.** A silent routed gateway becomes the former one, also if it has never answered. If the hop-by-hop route changes before the first
answer, the client keeps the first gateway, through the tunnel. Before, it followed the route, which reset idle connections too.
An idle client notices its first packets only at its next wakeup, so it now polls at such a change and attributes them to the previous route.

**Open.** A segment that leaves before the tunnel route exists takes the new hop-by-hop route, and the server resets its connection. That route needs the
gateway's locator, and a relay can change its route before the client hears of it. Holding the first packets until the lookup ends would
delay every new session. A gateway that dropped segments of unknown connections would turn the resets after a failover into stalls. Neither was built.
`test_download_survives_a_nearer_gateway_before_the_first_answer` is the expected failure.

The IPv4 download that stalled in the same record was older than the reboot, which had removed its translation at the home and at the gateway.

**Tests.** `test_connection_from_before_the_session_survives_an_outage`, `test_idle_connection_survives_a_nearer_gateway_before_the_first_answer`,
`GatewaySelectorTest.StaysWhenTheRouteChangesBeforeTheFirstAnswer`, `GatewaySelectorTest.FirstPacketsBelong*`.
