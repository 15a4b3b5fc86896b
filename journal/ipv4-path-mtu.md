# Large IPv4 datagrams were lost for 5 s on a path with a smaller MTU

Found by the model tester of clients. IPv6 lost one datagram on the same path.

**Cause.** Only a session message updated the MTU of the IPv4 routes.

**Fix.** A Packet Too Big does too.

**Tests.** `test_ipv4_routes_follow_the_path_mtu_without_session_messages`.
