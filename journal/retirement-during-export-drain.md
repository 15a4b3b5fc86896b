# An identity left while its export was still in use

[loop-free-routing.md](loop-free-routing.md) has replaced the mechanism and the tests that this entry describes.

| | |
|---|---|
| Found by | The simulated campaign, `mixed` seed 30204796. `radio` seed 30100904 has the same symptom |
| Symptom | During the repair of a split, the locators of a group were unreachable through one node for 40 to 230 ms |
| Cause | The node had removed its locator and withdrawn its export of the group. Until its neighbors acknowledge that, it forwards the prefix inside the group. It retired meanwhile, and the route became `unreachable` |
| Fix | An identity waits for the drains of its node's own exports, which last at most 0.3 s for a group and 2 s for a locator |
| Test | `Retirement.WaitsUntilTheNeighborsHaveStoppedUsingAnOwnExport` |

## The same with permits

| | |
|---|---|
| Found by | `mixed` seeds 4435 and 8483, simulated |
| Cause | A node keeps an `unreachable` route for up to 100 ms for the users of its former locator or group. It retired meanwhile, so the waves of the slot's next holder did not wait for it |
| Fix | An identity waits while a withdrawn route drops packets and still drains |
| Wrong guess | Waiting for every such route left redundant identities in seeds 99 and 143, probably since a bypassed route drops packets for as long as the enclosing one does |
| Test | `PermitTableTest.TheDrainOfAFormerGroupDelaysARetirement` |
