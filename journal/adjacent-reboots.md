# A short power cut of adjacent routers renumbers the others

**Open.** Model testers of the core found it with real daemons, and version 0.2.0 has it too. Earlier leads had the same symptom after a power cut of four routers, and after a reboot followed by a restart.

**Symptom.** Two adjacent routers lost power for 2 s. After the hold, every router that had kept running renumbered, in 8 of 8 islands of 6 or 10. Routes were out for at most 0.7 s.

**Cause.** A group of fewer than 12 nodes has three voters near its center, so two adjacent routers there are often a majority. Voters store nothing on disk, so the quorum never returns.
The survivors cannot rebuild it: the rebooted daemons may be clones, while the former voters are cut off and still grant slots.

| Simulated fault | Runs | Other nodes renumber | Of those, a committee lost its majority |
|---|--:|--:|--:|
| The tester's islands, with two or three adjacent hubs | 60 | 60 | 60 |
| Two adjacent nodes of a random lossy mesh reboot | 400 | 46 | 41 |
| Up to four adjacent nodes reboot | 120 | 45 | 41 |
| One reboots, and a daemon restarts 0.2 to 8 s after its return | 1,800 | 8 | 8 |

In the last row, the second voter always exited within 0.5 s after the return of the first. With real daemons, none of 56 such episodes renumbered another router.
In the runs that we traced without a lost majority, the rebooted nodes joined another group, or half of their group was missing. A rebooted node returns to a failed group only if two of its neighbors are members.

**Attempts.** Neither was kept.

| Change | Tester's islands | Random meshes | Why not |
|---|--:|--:|---|
| A rebooted node also returns to a failed group through one neighbor | 60 of 60 | 42 of 400 | It does not restore a quorum |
| That, and at least five voters | 22 of 60 | 11 of 400 | It enlarges the committee of every small group. Its control traffic and its effect on other faults are unmeasured |

**Test.** `tests/mesh/test_adjacent_reboots.py` is expected to fail.
