# A leaf had no route to a network that its neighbor routed

| | |
|---|---|
| Found by | The simulated campaign, `move-timeouts` seeds 50200432 and 50200672 |
| Symptom | While a distant daemon paused repeatedly, a leaf had no route to another network for up to 1 s each time. Its only neighbor kept forwarding there |
| Cause | A leaf gets no hints, so it counted every withdrawal as an unexplained loss, and its hold grew to 5 s. That is longer than the 4 s of a stale route |
| Fix | A node with one peer in a scope holds a route for 150 ms only. The backoff keeps stale paths from circulating, and such a node advertises none. It still counts the losses, and still waits for the answer to its query |
| Cost | A leaf follows each route that its neighbor selects, also a short-lived one. No wire change. In 14 simulated cold starts on 256 kbit/s links, the same runs broke promises with and without the fix |
| Tests | `RouteScopeTest.RepeatedLossesDoNotLengthenTheHoldTimeWithOnePeer`, and both replays in `test_replay_breaks_no_promise`. All three fail without the fix |

A node with several peers can still hold a route for longer than its stale route lasts.
