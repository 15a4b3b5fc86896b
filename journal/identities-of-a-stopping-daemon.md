# The simulator attributes a stopping daemon's identities to its successor

**Found by** the **simulated** seed `move-timeouts` 9911093.

**Symptom.** The checker reported a redundant identity of a node whose daemon had none.

**Cause.** The simulator records a `start` at once, but defers it until the stopping daemon has exited. That daemon recorded an identity in between.
The next one never had an identity, so no entry replaced it. The protocol core was not at fault.

**Fix.** A daemon that exits with deferred operations records the end of its identities. Runs are otherwise unchanged.

**Test.** `ChainOfThree.IdentitiesOfAStoppingDaemonEndBeforeADeferredStart`.
