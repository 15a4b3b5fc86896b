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

## Again, with measured costs

Once costs followed the rate, the restart of a relay two hops from one gateway and three from another reset a download in 6 of 22 runs, and in none of 12 with 0.3.0 (real daemons, loads of 65 to 85 on 32 cores).
The restarted daemon's first train read 20 to 100 Mbit/s instead of 150, and stood for 10 s. In one run the switch came at once instead, while the new adjacencies cost 16.

**Fix.** A router keeps the gateway of a fixed prefix while that path has risen by at most 32, unless another is cheaper than it has ever been. A nearer gateway thus still wins. No download was reset in 22 runs; in two more the set-up timed out,
probably because the first measurements made the far gateway the nearer one. A constant margin cannot do both: a hop costs 1.1, and the noise was up to 6. A second train after 1 s would cost every link of a cold start that much, and was not tried.

**Test.** `AFixedPrefixKeepsItsGatewayThroughASmallRiseOfTheCost`.
