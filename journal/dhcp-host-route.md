# A DHCP host route blocked a public address

Found by the model tester of gateways. Clients could not reach a public DNS server to which the gateway had a `proto dhcp` host
route.

**Cause.** Every such route counted as the site's.

**Fix.** A host route through a router does not. One through another router than the default one is still blocked by its next hop.

**Tests.** `test_dhcp_host_route_blocks_no_public_address`.
