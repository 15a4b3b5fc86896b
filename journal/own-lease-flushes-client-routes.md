# The end of a gateway's own lease removed the routes of its clients

Found by a model tester of clients. A gateway with a LAN lost a client's IPv4 packet when another gateway withdrew.

**Cause.** Such a gateway is also a client, and its lease is the only IPv4 address of `vento-stable`. With the last address, the kernel
removes all IPv4 routes through an interface. The daemon restored them within milliseconds.

**Fix.** A new lease is added before the previous one is removed, and an IPv4 gateway keeps an ended lease until it has the next.

**Test.** `test_gateway_keeps_the_routes_of_its_clients_when_its_own_lease_ends`.
