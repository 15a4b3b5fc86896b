# NXDOMAIN for a reachable router after a redundant link had flapped

**Found by** a model tester of clients, on real daemons.

**Symptom.** After about five carrier losses of a ring link, every router got `NXDOMAIN` for routers that answered every probe, for up to 3 s at a time.

**Cause.** The name replica was a leaf. It could not explain the losses, so its hold of the member's route grew to 5 s. The stale route ended after 4 s,
and the member was then neither listed nor in the reply's unlisted prefixes.

**Fix.** A step also reports each child, and the origin each network, that has no route while a neighbor's path to it waits for a hold.

**Cost.** Such a lookup is repeated, and gives `SERVFAIL` if every attempt meets a hold. So does a lookup of an absent name at that time. A leaf no longer has [such a long hold](route-hold-of-a-leaf.md), but other nodes can.

**Tests.** `RingWithLeaves.NameBehindAFlappingRedundantLinkIsNotUnknown` fails with four of eight seeds without the fix (simulated).
Four runs of the finder's case had no `NXDOMAIN` in 13,097 queries, and 71 `SERVFAIL`, all in one run.
