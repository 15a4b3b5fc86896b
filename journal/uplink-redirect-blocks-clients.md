# An IPv4 redirect on a gateway's uplink blocked a destination for its clients

**Found by** a model tester, from the code.

**Symptom.** The upstream router redirected the gateway's health checks to a second router on the link. Clients then got 0 of 6 replies from that host, while `doctor` passed.

**Cause.** The kernel ignores redirects with `net.ipv4.ip_forward`, but not with forwarding on single interfaces. Forwarded packets followed the redirect, and the edge
firewall permits only the router of the default route.

**Fix.** The daemon clears `accept_redirects` on the interfaces on which it needs IPv4 forwarding.

**Cost.** The router's own packets also take the longer path. A redirect that the kernel accepted earlier lasts for up to 5 minutes.

**Test.** `test_ipv4_redirect_on_the_uplink_does_not_block_clients`.
