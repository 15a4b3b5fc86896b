# A firewall drops the errors about untracked tunnel packets

**Found by** a model tester of the operator's tools. Release 0.2.0 has it too.

**Symptom.** With the usual `ct state invalid drop` on a router that has a LAN, TCP between stable addresses stalled behind a link with an MTU of 1,420, also if that router only forwarded it.

**Cause.** The daemon exempts the tunnel's packets from connection tracking. A Packet Too Big error that quotes one is related to no connection, and so invalid.

**Fix.** Those errors are exempt too, so they reach the firewall's rule for ICMPv6.

A model tester of that fix found a regression: a node without an edge tracks its own tunnel packets, and a firewall had accepted their errors as `related`. There, the exemption now follows connection tracking, and so changes only invalid errors.
A router with an edge needs an explicit rule for ICMPv6, as before.

**Test.** `test_pinned_node_keeps_related_and_transit_errors_valid` fails with the first fix in one case, and without any in the other. Both cases of `test_errors_about_tunnel_packets_pass_a_firewall_that_drops_invalid_packets` fail without the fix.
