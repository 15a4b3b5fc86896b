# An identity left a group that it connected

| | |
|---|---|
| Found by | The simulated campaign, `mixed` seed 13381 |
| Symptom | A group was disconnected without a fault when a connectivity identity left it |
| Cause | The founder of a new root was killed before it had sent any routes. No member became ready, so no holder originated a route. The identity took the missing routes for a failed group without holders, which it may leave without probes |
| Fix | An identity that is not ready waits 60 s for that conclusion. By then the repair has moved every holder. One with at most one peer still leaves at once |
| Test | `Retirement.StaysBetweenPeersThatHaveSentNoRoutesUntilTheirRepairHasEnded` |
