# A name conflict outlived the renaming that ended it

**Found by** the model tester of the directory.

**Symptom.** One of two routers with one name was renamed, and later switched off. The other's name stayed ambiguous, unless someone had looked it up in between.

**Cause.** Only a lookup compared a recorded conflict with the other router's present name.

**Fix.** The search that a router makes for its own name already reaches every replica. It also ends the conflicts that records with another name have with that router.
That needs no memory of the former name, so it covers a renaming by restart. The search is complete only once each member has applied it, and is repeated until then.
After a renaming by reload it starts in 3 s. After a restart it is spread with the searches of all starting routers, since the daemon cannot tell that its name is new.

**Tests.** `NamedChain.RenamingEndsAConflictWithoutALookup` and `NamedChain.RestartWithAnotherNameEndsAConflictWithoutALookup` (simulated).
