# A relay's VPN routes captured transit traffic

Found by the model tester of gateways and that of field conditions. A relay with `::/1` or `2000::/3` dropped packets on their way
to a gateway.

**Cause.** The transit rule ignored only routes of length 0.

**Fix.** It ignores lengths up to 4, like the uplink table. New rules are added before old ones go, so an upgrade has no gap.

**Tests.** `test_transit_traffic_ignores_the_vpn_of_a_relay`.
