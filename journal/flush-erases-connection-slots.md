# A flush of a home's tracked connections moves them to the former gateway (open)

Found by a model tester of clients. After one failover, `conntrack -F` on the home reset the IPv6 connections through the present
gateway. Version 0.2.0 has the bug too.

**Cause.** The connection mark is the only record of a connection's gateway, and only a SYN sets it. An entry that the kernel creates
in mid-stream has slot 0, which after an odd number of failovers is the former gateway.

**Why it is open.** After a flush, the IPv6 segments of both gateways' connections look alike, so any default resets one group.
Giving such entries the present slot would also reset the connections that predate the table on a node that tracked none before its
first failover. A fix needs a second record of each connection, and was not tried.

**Test.** `test_connection_on_the_present_gateway_survives_a_flush_of_the_tracked_connections`, expected to fail.
