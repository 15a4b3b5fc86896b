# Lookups of offline addresses starved the others

**Found by** the model tester of clients.

**Symptom.** While a LAN host sent a packet a second to each of 800 offline stable addresses, 10 of 10 lookups of healthy routers failed.

**Cause.** All searches competed for one token bucket, and an attempt without a token was dropped.

**Fix.** Attempts wait for a token, one per address. Addresses whose last lookup failed come last, and otherwise the one that was searched least recently comes first.

**Test.** `ResolverTest.LookupsOfAbsentOwnersDoNotStarveANewOne`.
