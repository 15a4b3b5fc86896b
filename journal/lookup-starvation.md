# Lookups of offline addresses starved the others

**Found by** the model tester of clients.

**Symptom.** While a LAN host sent a packet a second to each of 800 offline stable addresses, 10 of 10 lookups of healthy routers failed.

**Cause.** All searches competed for one token bucket, and an attempt without a token was dropped.

**Fix.** Attempts wait for a token, one per address. Addresses whose last lookup failed come last, and otherwise the one that was searched least recently comes first.

**Test.** `ResolverTest.LookupsOfAbsentOwnersDoNotStarveANewOne`.

## Addresses that are tried once

**Symptom.** A LAN host that tried 100 new absent addresses a second cut another host off from a quarter to half of the live routers. No lookup of those had failed yet, so none came last.

**Fix.** The source of a packet is the client of its lookup. Clients take turns for searches, and share the packet buffer, the unresolved entries and the ICMP errors. Name lookups do the same by DNS client.
With real daemons and that scan, the other host reached 12 of 12 routers within 0.44 s. A host that changes its source address for each packet still counts as many clients.

**Tests.** `ResolverTest.ScanOfOneHostTakesNothingFromAnother`, `NamedMesh.ManyNamesOfOneClientDoNotDelayAnother`, `test_scan_from_one_address_does_not_delay_the_lookup_of_another`.
