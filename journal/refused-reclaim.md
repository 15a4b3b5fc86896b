# A reclaim was tried only once

**Found by** the model testers of addressing and of routing.

**Symptom.** A hub that restarted within 2 s got another locator, and lost the old one without a drain.

**Cause.** The reclaim overtook the routes that restore the quorum of the parent group, and was refused. The next request was an ordinary join, for which the old slot is occupied.

**Fix.** A refused reclaim stays pending, and is repeated under its grant until its timeout. To the coordinator that is a lost reply, which `models/lease.pml` covers.
The variant `REPEATS_WITHDRAWN_RECLAIM` shows a duplicate if the request is withdrawn first. An inherited locator that another slot replaces drains for 1 s.
In about 2,200 simulated restarts of every node of 200 meshes, those in groups of two or more renumbered 18 times before, and never after.

**Cost.** A node whose group refuses it for good joins another 3 s later.

**Test.** `SlotReleaseTest.RefusedReclaimIsRepeatedUnderItsGrantUntilItsTimeout`, and `testbed/sim/restart_test.cpp`.
