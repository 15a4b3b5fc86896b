# An idle home lost its lease after the restart of a listed gateway

Found by a model tester of clients. The home's `accept-gateways` named a gateway that a relay's list refused. Three minutes after
that gateway's restart, the server's data on an idle IPv4 connection no longer arrived. Version 0.2.0 does not have the bug.

**Cause.** Listed gateways are candidates even without an offer, and the client renewed with any candidate after 6 h. Without an
offer it cannot see the restart, so the inherited lease route expired.

**Fix.** The client renews every 40 s with any gateway whose offer it lacks. A model tester of this fix found the same loss with a
former gateway, which an idle client did not probe. It now does so every 20 s if it lacks that offer.

**Test.** `test_idle_home_renews_its_lease_with_a_listed_gateway_that_a_relay_refuses` and
`GatewaySelectorTest.IdleClientRenewsWithAFormerGatewayOnlyWithoutItsOffer`.

**Cost.** One request and answer every 40 s for each such session, and every 20 s for each such former gateway.
