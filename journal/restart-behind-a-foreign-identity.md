# A node lost its locator in a restart behind an identity from another network

| | |
|---|---|
| Found by | The simulated campaign, `move-restarts` seed 40100792. Repeated with real daemons in the lab |
| Symptom | A node's only neighbor had moved to another network, and stayed in the old group as a connectivity identity. After a restart, the node did not return to that group, and the identity retired. Where the other network was full, the node had no locator for the rest of the run |
| Cause | A restarted node entered only the groups of neighbors whose own network was that of an inherited locator. That rule predates the neighbors' lists of former groups, and overrode them |
| Fix | A node with an inherited locator also enters each listed former group that has not failed, whatever the neighbor's network. A restarted identity likewise returns to such a group before it fails |
| Cost | None on the wire. The membership retires as usual if it is not needed |
| Test | `InheritedState.ANodeKeepsItsLocatorBehindAnIdentityFromAnotherNetwork` (simulated) |
