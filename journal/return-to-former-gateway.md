# One gateway's refusal stalled the downloads through another

Found by the model tester of gateways. IPv4 downloads that had stayed with the former gateway stalled when the client returned to
it.

**Cause.** The client returned through an unconfirmed session, which has neither a lease nor a route.

**Fix.** When a session ends, the former gateway takes over with its lease. If it is silent, the search for a third starts at
once.

**Tests.** `GatewaySelectorTest.RefusalRestoresTheFormerGatewayWithItsLease`.
