# A replica answers with a name's former owner after a pause

**Found by** a model tester of clients, in its record of DNS answers.

**Symptom.** A daemon that resumed after 26 s answered a waiting query with the router that had given up the name 12 s before, and cached that for 10 s.

**Cause.** It was its group's name replica, and trusted the records that members had published to it. They had dropped it meanwhile, which it noticed only after the query.

**Fix.** After a stall of 6 s, a replica asks each member for its record again.

**Test.** `ResumedReplicaDoesNotReturnTheFormerOwner` fails with all four seeds without the fix (simulated).
