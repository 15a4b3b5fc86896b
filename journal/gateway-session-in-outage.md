# An outage of 16 to 30 s ended TCP connections

Found by the model tester of gateways and that of request histories. After a 20 s outage, connections were reset or stalled for
good.

**Cause.** Without an alternative, a client dropped its session after 15 s. With one it waited 30 s, which left no time for the
mesh to reconnect after an outage of that length.

**Fix.** One limit of 50 s covers both. A client cannot observe the end of an outage elsewhere, so this has to be a time.
`KeepsAFormerGatewayWhileItAnswers` required the end within 40 s, and checks both sides of the new limit instead.

**Tests.** `GatewaySelectorTest.KeepsItsGatewayThroughAnOutageAndTheReconnection`.
