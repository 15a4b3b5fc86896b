# A session's first connection was pinned to the wrong gateway

Found by the model tester of gateways. After an earlier failover, a 3 s outage reset the download that had started the session.

**Cause.** That connection has no mark, which means slot 0, and the new session kept the slot of the last.

**Fix.** Every new session has slot 0.

**Tests.** `GatewaySelectorTest.NewSessionHasTheSlotOfUnmarkedConnections`.
