# A draining export named a neighbor that was gone

**Found by** the simulated fault campaign, in `move-timeouts` seed 7710085.

**Symptom.** The core threw an exception when a directory answer arrived just after the end of an adjacency.

**Cause.** The drain of an export through that neighbor lasted until the next poll. Whatever listed the routes in between looked the neighbor up.

**Fix.** Such a drain ends together with the peer.

**Test.** `RouteScopeTest.NoDrainOutlastsItsNextHopUntilThePoll`.
