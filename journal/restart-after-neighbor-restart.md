# A restart soon after a neighbor's dropped transit traffic

**Found by** the model tester of routing.

**Symptom.** Two routers on either side of a group border restarted 2 s apart. Transit traffic was lost for 1.6 s.

**Cause.** The first had attached to the second's group, in which it had never been, and so originated its prefix. It withdrew that when its only peer there stopped.

**Fix.** A restarted node attaches only to the groups that a neighbor lists for it. Without such a list it still attaches to all.

**Test.** `Restart.AttachesToNoGroupThatThePreviousDaemonWasNotIn` in `testbed/sim/restart_test.cpp`.
