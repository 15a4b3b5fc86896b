# A home's own IPv4 connection gets no error after a change of the gateway

**Found by** a model tester. Fixed.

**Symptom.** After the gateway refused, the LAN's TCP connections and the router's own IPv6 one were reset within 0.2 s. Its own IPv4 connection still had no error after 65 s.

**Cause.** The socket is bound to the leased address, which the next gateway's lease replaces. Linux keeps a socket whose address is removed, and it cannot send
the segment that would draw a reset. It ends with TCP's own timeout.

**Fix.** The last lease that has ended keeps a local route while there is another. The socket's next segment is translated to the present lease, and the server resets it.
Destroying the sockets through `sock_diag` would need `CONFIG_INET_DIAG_DESTROY`, and would end a connection whose lease returns. A restart of the daemon removes the route.

**Test.** `test_own_ipv4_connection_ends_when_the_gateway_refuses`.
