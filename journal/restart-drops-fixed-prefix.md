# A restart dropped the traffic to a fixed prefix

Found by the model tester of gateways, that of the operator's tools and that of request histories. From 1.1 s into the restart of
a relay or gateway, the packets were lost, left through the default gateway, or reached a second gateway, which reset their
connections.

**Cause.** Only routes to locators outlived their withdrawal. A restarted gateway also announced nothing until its first health
check.

**Fix.** Neighbors keep all routes through a restarting daemon, and a restarted gateway continues the announcements that table 123
records. Retaining each lost gateway route for 4 s was rejected: with a second gateway it would have had to delay every failover
by that time.

**Tests.** `test_restart_loses_no_traffic_to_a_fixed_prefix`.
