# Flows lost packets when a cut vertex returned

| | |
|---|---|
| Found by | A simulated run of 6,000 nodes. A hub was killed and cut off for 90 s. After its return, flows across it lost up to 4 of 5 packets although their walks arrived |
| Measurement | Vento filled the link, and not the flows. For 3.7 s, directory datagrams took the whole rate of the hub's 6 Mbit/s link. 20,238 of these frames were for one former locator, with every hop limit from 255 down |
| Cause | The restarted hub kept its inherited routes for 4 s. In smaller runs of the same fault, they led to leaves that had renumbered meanwhile, whose default hop led back to the hub. Each datagram for a former locator crossed that link 127 times |
| Fix | A neighbor that lost the previous daemon over 10 s ago says so with its list of former groups. The restarted node then removes the inherited locator routes through that neighbor, which stopped routing through it long before |
| Cost | One field in `FormerMemberships`. An older neighbor does not send it |
| Test | `InheritedState.RoutesToLeavesThatHaveRenumberedDoNotLoop` (simulated) |

## Left open

| Loop | Why it remains |
|---|---|
| In churn storms, a route to a removed locator meets the default hop of a neighbor, for up to 4 s. `test_routes_to_removed_locators_do_not_loop` shows it | We did not try a fix. The same retained route carries the traffic through a daemon that has crashed. A lower hop limit for datagrams would only shorten each loop, and would break paths of more hops |
| For 1 s, four nodes looped a live locator while a split group moved into a parent over a link of 300 ms (`move-restarts` 91000696) | We traced it only as far as the routes of the four nodes, which had no route to the new parent's other children yet |

We did not examine the losses of the crowd cases again.
