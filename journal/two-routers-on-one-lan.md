# Two routers on one LAN broke IPv6 TCP

Found by the model tester of field conditions. Hosts sent through one router with the other's prefix, and the other dropped the
replies.

**Cause.** Each firewall saw one direction.

**Fix.** A router reads the other's advertisements, and routes packets with that source prefix to it (table 124).

The first attempt looped: one router had accepted the other's advertisement before it got `lan-interface`, and used it as an
uplink. A mesh router's advertisement on the LAN, known by its low preference and hop limit of 255, therefore makes no uplink, and
the other router's own address is not handed back. On a LAN that also has an ordinary router, the kernel still accepts both
advertisements.

**Tests.** `test_host_uses_either_prefix_through_either_of_two_routers`.
