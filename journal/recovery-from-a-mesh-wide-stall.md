# Recovery from a mesh-wide stall

**Open.** The model that ran the acceptance cases found it; [stall-recovery.md](stall-recovery.md) has that run. The last run of 1,000 real daemons
had 5,847 violations on a saturated host.

These **simulated** runs separate the protocol from the host. All have `rooftops` graphs, groups of 8 and a lease of 20 s.

| Fault | Nodes | Links | Runs | With a violation |
|---|--:|---|--:|--:|
| All links are cut for 33 s | 60, 120 | 4 ms, or the radio profile | 12 | 0 |
| The same | 60 | 2 Mbit/s, 25 ms | 4 | 0 |
| The same | 60 | 256 kbit/s, 25 ms | 4 | 1 |
| For 45 s, each daemon runs for up to 1 s between pauses of 2 to 9 s | 60 | The radio profile | 6 | 1 |
| The same | 40 | The radio profile with 25 ms | 8 | 2 |

Every run was routed within 19 s, and none had a duplicate. All violations were of `traffic_continuity`: in three runs a stable address was out
for over 12 s, and in one a flow lost 2% in a migration window. The thousands of violations of the real run did not recur, so they probably need
its shared kernel; we did not repeat that run.

With the later corrections of the directory, 1 of 12 runs of the last row fails. In it, both ends of the flow changed their networks within 0.4 s of each other,
and each did so again during the outage. We did not trace its directory datagrams, and attempted no fix.

`test_flows_recover_from_a_stall_that_outlasts_the_lease` in `tests/campaign/test_load_limits.py` runs the last row with 80 flows instead of 20,
which fails in 3 of 8 seeds. It is expected to fail.
