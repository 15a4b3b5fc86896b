# A connection from before the session was reset by the change to another gateway

Found by a model tester of clients, after a home and its gateway had rebooted together.

**Cause.** The first IPv6 packets follow the hop-by-hop route. The gateway needed 1.1 s to resolve the home's stable address, so the
client chose another one. Only a confirmed gateway became the former one, so the first connections got another public address.

**Fix.** A silent routed gateway becomes the former one, also if it has never answered. If the hop-by-hop route changes before the first
answer, the client keeps the first gateway, through the tunnel. Before, it followed the route, which reset idle connections too.
An idle client notices its first packets only at its next wakeup, so it now polls at such a change and attributes them to the previous route.

A segment that leaves before the tunnel route exists still takes the new hop-by-hop route, since a relay can change its route before the client hears of it.
The new gateway translated it, and the server reset the connection. A masquerading gateway now drops a TCP segment of an unknown connection if it has a stable source address
and arrives outside the tunnel. The client retransmits it through the tunnel. Segments in the tunnel still draw the reset that a failover needs.

**Cost.** A client that has a stable address and never opens a session, such as one without nftables, gets a timeout instead of a reset after its gateway changes or reboots.
The nearer gateway needs the fix; the client does not.

**Open.** A connection that is opened in that moment passes the nearer gateway, and is reset when the session starts with the first. Holding the first packets until the lookup ends would
delay every new session, and was not built. `test_connection_through_a_nearer_gateway_survives_the_first_answer` is the expected failure.

A nearer gateway with `no-masquerade` has no such rule, since its connections may take asymmetric paths, and still causes the reset. A model tester of the gateway fixes found that.
`test_download_survives_a_nearer_unmasqueraded_gateway_before_the_first_answer` is the expected failure.

The IPv4 download that stalled in the same record was older than the reboot, which had removed its translation at the home and at the gateway.

**Tests.** `test_connection_from_before_the_session_survives_an_outage`, `test_idle_connection_survives_a_nearer_gateway_before_the_first_answer`,
`test_download_survives_a_nearer_gateway_before_the_first_answer`, `GatewaySelectorTest.StaysWhenTheRouteChangesBeforeTheFirstAnswer`, `GatewaySelectorTest.FirstPacketsBelong*`.
The two expected failures of the remaining cases are marked as intermittent, because a loaded host can miss their race. No such pass has been seen.
