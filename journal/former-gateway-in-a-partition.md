# A partition ended the session with a former gateway

**Found by** a model tester of clients, in 2 of 7 runs of 8 outages with 14 homes.

**Symptom.** A home dropped its healthy former gateway 1.4 s into an outage that cut it off from both gateways, not after 50 s. The TCP connections there were reset.

**Cause.** The default route and a gateway's offer have separate holds, so the route can return on a stale path without the offer. The selector took that for a gateway
without sessions, and ended one of its two sessions to free a slot for the bypass.

**Fix.** While there is a former gateway, it yields only to a route that itself shows a gateway without sessions: by the bit of `no-stable-address`, or by the ID 0 of version 0.1.0.
A client with one session still bypasses it for any route without an offer, which ends no connection.

**Cost.** If both gateways are silent and the offer of a third is hidden, the change waits for that offer, for up to 8 s.

**Tests.** `FormerGatewayTest.DefaultRouteWithoutItsOfferEndsNoSession` fails without the fix. `YieldsToARouteThatStatesThatItHasNoSessions` covers the bypass.
