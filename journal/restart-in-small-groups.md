# A restart renumbered a group of one or two

**Found by** the independent check, in runs 81201 to 81204. It was then taught to skip such restarts, and those of cut vertices.

**Symptom.** In a group of two, a crash of 0.1 s renumbered both nodes. A node that was alone in its group was renumbered by a clean restart too.

**Cause.** Such a group had one voter, and its slot table ended with that daemon.

**Fix.** A node that stops alone hands the table to a neighbor. A stable group of two has two voters. Each has every committed table, and removes the other once a reclaim
names the other's grant, which only a later daemon on that kernel can do. `models/committee.pml` shows that this needs the `is_paired` flag: without it, the exited voter may have
changed the committee and committed alone. The independent check judges these restarts again.

**Still open.** A node that is alone in its group gets another locator if its daemon crashes, or if it has no neighbor. So do both nodes of a group of two if one crashes within about 2 s after it has
formed or recovered. A hand-over to a neighbor takes about six round trips, and fails if those exceed the 2 s of a stop:
2 of 933 simulated restarts in groups of one to three still renumbered, both with links of 60 ms and 15% loss. We rejected a table on disk, which would make uniqueness depend on stored state that may be stale or cloned.

**Failed attempt.** A lone member kept its deputy for good, as a paired voter. In a simulated chain of four such groups, a crash then renumbered nobody in 16 runs, instead of one node in each.
But every run ended with two to four redundant identities, also without a fault, and an identity may stay only while its group needs the connection. We removed it.

The inherited locator alone cannot justify a new committee. It looks the same if the exited daemon had just granted a slot and a vote to nodes that are now cut off, and two committees would then grant one slot.
The crash is not forced to renumber, though. A neighbor could keep the table under a [takeover lease](reboot-in-a-group-of-two.md) without being a member, or the kernel could keep a digest of a table on disk. Neither is built.

**Cost.** The model tester of these fixes found two regressions. A partner with an earlier version cannot restore the quorum, so it does not stay a voter.
And a reboot of either node renumbered both: see [reboot-in-a-group-of-two.md](reboot-in-a-group-of-two.md).

`ReplicaMessage` and `NodeSummary` have one more field each. A lone member whose chosen neighbor runs an earlier version takes 2 s to stop.

**Test.** `Restart.GroupsOfOneAndTwoKeepTheirPrefixes`, `Restart.GroupOfTwoSurvivesTheCrashOfEitherDaemon` and `tests/daemon/test_daemon_small_groups.py`.
