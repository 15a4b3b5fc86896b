# An identity left while its export was still in use

[loop-free-routing.md](loop-free-routing.md) has replaced the mechanism and the tests that this entry describes.

| | |
|---|---|
| Found by | The simulated campaign, `mixed` seed 30204796. `radio` seed 30100904 has the same symptom |
| Symptom | During the repair of a split, the locators of a group were unreachable through one node for 40 to 230 ms |
| Cause | The node had removed its locator and withdrawn its export of the group. Until its neighbors acknowledge that, it forwards the prefix inside the group. It retired meanwhile, and the route became `unreachable` |
| Fix | An identity waits for the drains of its node's own exports, which last at most 0.3 s for a group and 2 s for a locator |
| Test | `Retirement.WaitsUntilTheNeighborsHaveStoppedUsingAnOwnExport` |
