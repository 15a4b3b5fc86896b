# IPv4 stayed announced when the IPv6 default route went

Found by the model tester of gateways. With only IPv6 health check addresses, a dead gateway kept its IPv4 clients.

**Cause.** Without an IPv6 route, IPv4 had no check.

**Fix.** A check that cannot run has failed. Cost: an uplink without IPv6 needs an IPv4 address in `health-check`, or an empty
list.

**Tests.** `test_ipv4_is_withdrawn_with_the_route_of_its_ipv6_health_check`.
