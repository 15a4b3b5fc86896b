# A name conflict outlived the renaming that ended it

**Found by** the model tester of the directory.

**Symptom.** One of two routers with one name was renamed, and later switched off. The other's name stayed ambiguous, unless someone had looked it up in between.

**Cause.** Only a lookup compared a recorded conflict with the other router's present name.

**Fix.** The search that a router makes for its own name already reaches every replica. It also ends the conflicts that records with another name have with that router.
The search is complete only once each member has applied it, and is repeated until then.
After a renaming it starts in 3 s. The state file has the name, so that a restarted daemon can tell.

**Tests.** `NamedChain.RenamingEndsAConflictWithoutALookup` and `NamedChain.RestartWithAnotherNameEndsAConflictWithoutALookup` (simulated).
