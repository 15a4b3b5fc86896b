# A withdrawn gateway dropped transit traffic to the healthy one

Found by the model tester of gateways. A client behind the withdrawn gateway of a fixed prefix got no reply.

**Cause.** Any own route to the prefix took the transit packets.

**Fix.** On a node with an edge, packets from the mesh first use table 123, which has the learned fixed prefixes. `throw` routes
exclude the mesh spaces and the node's announced and exposed prefixes.

**Tests.** `test_flow_passes_a_withdrawn_gateway_and_returns_to_it`.
