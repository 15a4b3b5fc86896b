# Babel's IPv4 default route ended the IPv4 of a home's LAN

**Found by** a model tester of clients. 0.2.0 has it too.

**Cause.** Babel's route wins over the session. A mesh interface is no uplink, so the LAN's packets left with a private source to which Babel had no route.

**Fix.** Packets from the LAN's private subnets to public addresses get the source of the router's own packets. Sending them into the session instead was rejected by
reasoning: Babel's default route is documented to win, and replies to connections from that network would take the session too.

**Cost.** A Babel network that routes a private LAN sees the router's address on new connections to public addresses. A router that has neither an IPv4 address on the
interface nor a preferred source does not translate.

**Test.** `test_lan_reaches_the_internet_through_the_default_route_of_another_protocol`.
