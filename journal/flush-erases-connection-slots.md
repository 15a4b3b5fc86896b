# A flush of a home's tracked connections moves them to the former gateway

Found by a model tester of clients. After one failover, `conntrack -F` on the home reset the IPv6 connections through the present
gateway. Version 0.2.0 has the bug too.

**Cause.** The connection mark is the only record of a connection's gateway, and only a SYN sets it. An entry that the kernel creates
in mid-stream has slot 0, which after an odd number of failovers is the former gateway.

**Fix.** On a node with a LAN, which has always tracked its connections, such an entry gets the present slot. The former gateway's connections look alike, and are reset; keeping them needs
a second record of each connection. A node without a LAN keeps slot 0, since its connections may predate the table.

**Test.** `test_connection_on_the_present_gateway_survives_a_flush_of_the_tracked_connections`.
