# A home dropped its gateway's ICMP errors

Found by the model tester of clients. With 192.168.1.1 on both routers, path MTU discovery failed.

**Cause.** The gateway's kernel took the source from any interface.

**Fix.** Lease routes have 192.0.0.8 as their source. A node has that address only while it announces IPv4, and so is no client.

**Tests.** `test_home_with_the_lan_address_of_its_gateway_gets_mtu_errors`.
