# Babel redistributes a session's default route

**Found by** a model tester of the operator's tools, with babeld 1.12.1. Release 0.2.0 has it too.

**Symptom.** With the guide's filters and a common rule that shares an uplink, babeld announced a home's IPv4 route through Vento as its own uplink, and a router behind it lost IPv4. It also announced each home's lease.

**Cause.** The filters named only route protocol 118, not those of the tunnel and the sessions, nor the leases.

**Fix.** The guide has three more filters. With them, that router kept IPv4 in the tester's run.

**Test.** `test_filters_deny_the_routes_and_addresses_of_a_home` compares the guide with a home's kernel, and fails with the former filters.
