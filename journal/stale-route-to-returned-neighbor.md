# The route to a neighbor ended after that neighbor had returned

| | |
|---|---|
| Found by | The simulated campaign, `radio` seed 20200303 |
| Symptom | A node had no route to its only neighbor for 1 s, 4 s after its daemon had resumed |
| Cause | The adjacency restarted over a link with 69% loss. It was up again after 2 s, but the neighbor's routes arrived only after 5 s, and the withdrawn route lasted 4 s |
| Fix | A withdrawn route whose origin is a neighbor again lasts until that neighbor has sent its routes. Routes through it to other nodes still end after 4 s, since they could hide another path |
| Test | `SplitGroupTest.AStaleRouteLastsUntilItsReturnedOriginHasSentItsRoutes` |
