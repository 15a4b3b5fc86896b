# Babel's IPv4 default route ended the IPv4 of a home's LAN

**Found by** a model tester of clients. 0.2.0 has it too.

**Cause.** Babel's route wins over the session. A mesh interface is no uplink, so the LAN's packets left with a private source to which Babel had no route.

**Fix.** Packets from the LAN's private subnets to public addresses get the route's preferred source, if it has one. Sending them into the session instead was rejected by
reasoning: Babel's default route is documented to win, and replies to connections from that network would take the session too.

**Cost.** A Babel network that routes a private LAN sees the router's address on new connections to public addresses.

**Open.** Without a preferred source, a LAN that Babel does not announce has no IPv4. Masquerading to the interface's address was tried and undone. A model tester of
gateways showed that it broke LANs that Babel does announce: a change of the radio reset their connections, and they had no IPv4 if the radios' addresses were not announced.
The kernel does not show what Babel announces.

**Tests.** `test_lan_reaches_the_internet_through_the_default_route_of_another_protocol`, and
`test_lan_keeps_its_source_on_a_default_route_without_a_preferred_source`, which is expected to fail without a return route.
