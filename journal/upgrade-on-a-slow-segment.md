# A quick upgrade of a crowded slow segment never settled

**Found by** a model developer of the link layer.

**Symptom.** 30 daemons of version 0.2.0 shared 256 kbit/s, and every second one was upgraded, 1.5 s apart. 13 of them still had no slot 40 s after the last restart,
and control traffic stayed at its limit. Restarts into version 0.2.0 end the same way.

**Cause.** Neighbors of version 0.2.0 do not keep the routes of a restarted daemon, and one restart among them costs the segment 1.5 to 2 MB, or 4 to 5 s of its control budget. Quicker restarts
build a backlog, and reclaims time out. Two mistakes made that permanent:

- A restarted node gave up after 10 s and founded a network, although its group worked and routed its inherited locator.
- It then had to tell the old network of the new one. That wave took longer than the join timeout, so it founded another every 5 s, and each added routes and a wave to the backlog.

**Fix.** A reclaim in a working group lasts up to 27 s. The join timeout does not run during the notification, which has its own of 15 s.

**Limit.** The backlog is the traffic of version 0.2.0. Restarts 1.5 s apart among such neighbors can still renumber routers, or take the voters faster than the committee replaces them.
An unlimited reclaim did not prevent that in two of three runs. So upgrade the next router of a slow segment only once `ventoctl status --json` shows `group_ids` on the previous one.
`test_quick_upgrade_renumbers_nobody` builds version 0.2.0 from the history, and is expected to fail. It upgrades all 30 routers 0.5 s apart, which failed in two of three runs;
every second router, 1.5 s apart, passed in three of three. Its rate is only configured, because [a shared queue fails without an upgrade](retries-fill-a-slow-segment.md). With only current daemons, restarts of all 30, 1.5 s apart, renumbered nobody.

Of three later runs, one renumbered nobody, one a single router, and one all 30. In both failures, no upgraded daemon had been coordinator by the last restart:

| Run | Cause | Why the upgraded daemons cannot prevent it |
|---|---|---|
| All 30 | Version 0.2.0 replaced three of the seven voters in 15 s, and none in the next 12 s, in which the other four exited | Only the coordinator changes the committee |
| One | The first upgraded coordinator took office 27.3 s after that router's start | A longer reclaim would exceed the limit of 27 s for a join |

**Cost.** A restarted node whose working group never answers keeps its inherited locator for 17 s longer before it takes another.

**Tests.** `BootstrapTest`.
