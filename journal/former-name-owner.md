# DNS answered with a name's former owner

**Found by** the model tester of the directory.

**Symptom.** A name had passed to another router 30 s earlier. While an unrelated daemon paused, a requester that had once resolved it got the former owner's address.

**Cause.** At its timeout, a lookup returned the result of the last complete search, even if it had not found that router itself. The replica made the same
mistake twice. It listed an expired record while it was still asking for the new one, and it used a record of any age for a silent member.

**Fix.** The fallback needs a match from the same lookup. A replica lists only records that it has just requested, or whose owner has published to it ever since.

**Cost.** A paused router that is its own replica gives `SERVFAIL`, where a requester that had asked before got its address.

**Test.** `NamedGroupChain.IncompleteSearchDoesNotReturnTheFormerOwner` (simulated).
