# A LAN that `interfaces` also matched lost its IPv6 in the upgrade

**Found by** a model tester of the operator's tools.

**Symptom.** With `interfaces = ["eth*"]` and `lan-interface = "eth0"`, which 0.2.0 serves after a warning, LAN hosts reached neither the mesh nor the IPv6 Internet.

**Cause.** The edge firewall took their packets for packets from the mesh. It dropped their sources as forged, and marked their connections so that replies would not pass.

**Fix.** Both rules skip the LAN interface, whose packets the firewall accepts in any case. They still hold on every other mesh interface. Removing the interface from the set of mesh interfaces was rejected, because that would end transit to neighbors on it. Cost: one comparison in each rule.

**Test.** `test_lan_that_matches_interfaces_is_open_only_to_replies`.
