# An IPv4 address on a mesh interface opened the LAN

Found by the model tester of field conditions. With `ip_forward=1` and a management subnet on a mesh link, a host without the key
connected to the LAN.

**Cause.** Any IPv4 route through a mesh interface counted as another routing protocol. For IPv6, one static route admitted all
sources, and did so until the next dump after its removal.

**Fix.** Both IP versions follow one rule: a routing daemon's routes admit the interface, static routes admit their own prefixes,
and automatic routes admit nothing. Removals apply at once. Over 32 static routes count as a daemon's, since a daemon may use that
protocol number.

**Tests.** `test_only_a_routing_protocol_reaches_the_lan_from_a_mesh_link`.
