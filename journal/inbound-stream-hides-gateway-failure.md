# Traffic through one gateway hid the failure of another

Found by the model tester of clients. A home stayed with a dead gateway while a stream arrived through the previous one.

**Cause.** Any packet from the Internet counted as the gateway's.

**Fix.** A packet from the gateway's locator has to arrive in the same interval. Cost: a change of that locator replaces the edge
table.

**Tests.** `test_traffic_through_another_gateway_does_not_hide_a_failure`.
