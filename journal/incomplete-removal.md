# The documented removal left kernel state

**Found by** a model tester of the edge fixes.

**Cause.** The commands covered only the IPv6 routes of protocol 118 and the devices. The routes of protocols 119 and 120, the rules and the nexthop objects stayed.

**Fix.** docs/configuration.md has a complete procedure.

**Test.** `test_documented_removal_restores_routes_rules_and_tables` runs its commands.
