# A connection from before the session was reset by the change to another gateway

Found by a model tester of clients, after a home and its gateway had rebooted together.

**Cause.** The first IPv6 packets follow the hop-by-hop route. The gateway needed 1.1 s to resolve the home's stable address, so the
client chose another one. Only a confirmed gateway became the former one, so the first connections got another public address.

**Fix.** A silent routed gateway becomes the former one, also if it has never answered.

**Limits.** Its connections need its locator. Until the first answer, they also follow a change of the hop-by-hop route.
The IPv4 download that stalled in the same record was older than the reboot, which had removed its translation at the home and at the gateway.

**Test.** `test_connection_from_before_the_session_survives_an_outage`.
