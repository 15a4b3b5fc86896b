# A flapping link blocked a working path

**Found by** the model tester of routing.

**Symptom.** A redundant link lost its carrier every 7 s. From the fifth loss on, traffic took 4 to 5 s to use the other path.

**Cause.** The hold time of a route grew with every loss. That backoff is meant for stale paths that keep returning, but it also counted new faults, and the regular end of each export.

**Fix.** A loss that a hint or an ended origination explains restarts the count. In 200 simulated rings with eight carrier losses each:

| Build | Runs that violate a promise | Longest outage |
|---|--:|--:|
| Before | 67 | 5.05 s |
| Only hints restart the count | 3 | 5.0 s |
| Ended originations too | 0 | 0.75 s |

**Test.** `Failover.FlappingLinkDoesNotLengthenTheHoldOfItsAlternative`.
