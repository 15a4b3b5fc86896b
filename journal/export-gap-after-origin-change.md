# An export is missing after its nearest origin has moved

**Open.** All figures are **simulated**.

| | |
|---|---|
| Found by | The campaign, `mixed` seed 30106553 |
| Symptom | In the repair of a closed root, the reply to one probe is dropped in a gap of 125 ms |
| Cause | The nearest origins of a group's export move away. Its drain ends with their neighbors' acknowledgments, before the export of a farther origin is selected. Meanwhile each part that has moved originates the network at the same cost, and drops the packets |
| Test | `test_open_replay_lacks_its_symptom` replays it as an expected failure. The timing of releases has changed, so the replay has the simulator seed 10, under which it still shows the gap |

**Failed attempt.** After the end of an origination, another path to an export needed only the peer's answer and no hold time. The gap fell to 105 ms and the probe was still lost,
so the hold time is not its only cause. We did not keep the change, since the hold also limits path hunting when all origins end together. Forwarding by the lost export until the next one is selected can loop.
