# `topology` omitted healthy nodes while another daemon paused

**Found by** the model tester of the operator's tools.

**Symptom.** Nodes with a path around a paused daemon were shown as silent, and those behind them were missing.

**Cause.** All three requests took the cheapest path, through the paused daemon.

**Fix.** A path avoids nodes that have not replied, and then the relays of unanswered requests, since a daemon can also stop after its own reply.

**Test.** `test_topology_reaches_the_nodes_around_a_paused_daemon` and `MeshGraphTest.PathsAvoidRelaysThatMayHaveStopped`.
