# A gateway with no-stable-address was a black hole

Found by the model tester of gateways. Ordinary clients near it got no IPv6 reply.

**Cause.** They send from stable addresses, to which that gateway has no route.

**Fix.** The gateway sets bit 56 of the `value` of its routes, and clients translate their stable prefix to their locator for
those prefixes. Withdrawing the prefixes was rejected, because a mesh without stable addresses would lose its gateways. Cost: such
connections end when the client is renumbered. Earlier versions pass the bit on; their clients stay unserved, and their
`accept-gateways` does not match such a gateway.

**Tests.** `test_gateway_without_a_stable_address_serves_clients_that_have_one`.

**Follow-up.** The model tester of the edge fixes found that a client's restart, or a short outage, removed its only translation
chain and so reset its connections. A node that has translated keeps the chain, across restarts too
(`test_translation_to_the_locator_outlasts_its_route_and_a_restart`).
Table 126 stores the prefixes and the locator, so that new flows pass during a restart too.
