# A relay's accept list left the homes behind it without IPv6

Found by the model tester of clients. Those homes also got IPv4 from the refused gateway.

**Cause.** The relay passed on every offer, but no default route, without which no packet starts an IPv6 session.

**Fix.** The lists apply to offers. A node that has offers and no default route for 5 s opens a session; without that delay, every
node would do so whenever the route converges.

**Tests.** `test_home_behind_a_relay_with_an_accept_list_uses_the_listed_gateway`.
