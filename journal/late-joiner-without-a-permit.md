# A late joiner preferred a locator that had no routes

| | |
|---|---|
| Found by | The simulated acceptance case `exhaustion` |
| Symptom | For about 1 ms after a refused node got its first locator, other members had no route to it. Its Confirm took 1 s |
| Cause | Such a node installs its locator only after Confirm. Without the locator it had no entry for that prefix, and gave no permit. The wave waited for the permits until their timeout, and then succeeded |
| Fix | Until then the node selects an `unreachable` route for the announced locator, for which it can give any permit |
| Test | `KernelTable.ALateJoinerHasARouteToItsLocatorBeforeItInstallsIt` |
