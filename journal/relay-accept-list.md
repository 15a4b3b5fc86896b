# A relay's accept list left the homes behind it without IPv6

Found by the model tester of clients. Those homes also got IPv4 from the refused gateway.

**Cause.** The relay passed on every offer, but no default route, without which no packet starts an IPv6 session.

**Fix.** The lists apply to offers. A node that has offers and no default route for 5 s opens a session; without that delay, every
node would do so whenever the route converges.

**Tests.** `test_home_behind_a_relay_with_an_accept_list_uses_the_listed_gateway`.

## Reversal: offers pass every relay

With the lists applied to offers, one relay's `accept-gateways` left the unconfigured homes behind it without a second gateway: they stayed
offline when the listed one failed. A relay has no stake in an offer, because a session's packets are addressed to a locator. Offers now pass, and
the 5 s rule above covers the missing default route. The lists still select the relay's own session and the routes that it forwards by.

The test above asserted the old rule. `test_accept_list_of_a_relay_does_not_restrict_the_home_behind_it` replaces it, for both lists and both IP versions.
