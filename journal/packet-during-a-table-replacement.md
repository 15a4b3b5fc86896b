# A single packet can start no session

**Open.** Found by repeating the set-up of two system tests: 4 of about 1,200 waited in vain for an IPv6 session.

A home starts its IPv6 session when a counter of `vento_edge` has counted a packet. A change of the policy reads the counters and then replaces the table,
so a packet between the two is not counted. It is still delivered, by the hop-by-hop default route. The next packet started the session in the 3 cases that we checked.

No fix was tried. Taking every replacement for traffic would give idle homes a session, and keeping the counters needs a transaction that replaces
only the chains and sets. No test aims at the window, which lasts for one transaction.

Five tests sent one packet and then waited for the session, as a precondition. They now keep sending while they wait. Their assertions and timeouts are unchanged.
