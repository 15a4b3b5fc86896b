# Two routers that meshed over their shared LAN looped its packets

**Found by** a model tester of the operator's tools.

**Symptom.** Two routers had `lan-interface` on one switch, and `interfaces` matched it. Packets from the first router's prefix to the Internet behind the second ended with `Time exceeded`. Version 0.2.0 delivers them.

**Cause.** A router hands packets that arrive on the LAN from another router's prefix to that router. The rule also matched the transit packets that the owner had just forwarded, and sent them back.

**Fix.** A router hands no packets over on a LAN that is a mesh interface. It still deprecates the prefix of a failed router. Cost: on such a LAN, as in 0.2.0, a host must send through the router whose prefix it uses. A routing rule cannot tell the two kinds of packet apart, because only their link-layer sources differ.

**Test.** `test_two_routers_whose_lan_is_their_mesh_link_forward_its_packets`.
