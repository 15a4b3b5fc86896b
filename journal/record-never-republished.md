# A record was never published again

**Found by** the model tester of the directory.

**Symptom.** A router that had a packet waiting for its first locator, or that replaced its key right after its start, was unreachable at its stable address 80 min later.

**Cause.** Only a placement that sent a record to a new group started the republication timer. An urgent publication before the first placement left no new group.

**Fix.** The first placement with a locator always starts the timer. Replicas also [acknowledge publications](stable-loss-in-moves.md).

**Test.** `StableChain.AddressesAndNamesResolveAfterEveryTimerHasExpired` makes new lookups of every address and name after 85 simulated minutes, and again after up to 13 h more.
