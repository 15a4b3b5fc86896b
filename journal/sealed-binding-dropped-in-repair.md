# A repair removed the only origin of a group's old network

**Found by** the **simulated** `move-restarts` seed 40100762.

**Symptom.** A flow to a stable address lost 14 of 380 packets during a split repair.

**Cause.** The founder of a new root died before any member had its routes, so that root never became ready. Only the sealed root binding of its child still originated the network.
The child abandoned a merge and founded a network, which gave it four bindings. A full table made it drop the draining binding, which was the sealed one.
Stale routes and a connectivity identity then delivered packets to the old locator until just after Switch. The first update to the sender was lost.

**Fix.** An unrouted holder gives up a draining binding for capacity only while it is idle. A move in progress has its binding already.

**Cost.** If that move succeeds and the table is still full, the next one waits for its drain.

**Test.** `UnroutedParentMoverTest.ARepairThatAddsTheLastBindingKeepsTheDrainingOneUntilItEnds`. The replay was identical up to the removal, and then lost no packet beyond the limit.
