# A home's own IPv4 connection gets no error after a change of the gateway

**Found by** a model tester. The bug is open.

**Symptom.** After the gateway refused, the LAN's TCP connections and the router's own IPv6 one were reset within 0.2 s. Its own IPv4 connection still had no error after 65 s.

**Cause.** The socket is bound to the leased address, which the next gateway's lease replaces. Linux keeps a socket whose address is removed, and it cannot send
the segment that would draw a reset. It ends with TCP's own timeout.

**Attempt.** No fix was built. One would destroy those sockets through `sock_diag`, which needs `CONFIG_INET_DIAG_DESTROY`, and only when the lease cannot return.

**Test.** `test_own_ipv4_connection_ends_when_the_gateway_refuses`, which is expected to fail.
