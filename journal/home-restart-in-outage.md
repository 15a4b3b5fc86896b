# A home's restart during an outage reset its IPv6 connections

Found by a model tester of clients. The daemon of a home restarted while its gateway was unreachable. After the IPv6 failover,
established connections left through the other gateway, and the server reset them. Version 0.2.0 has the bug too.

**Cause.** The restarted daemon adopted the IPv4 session without its lease, which only the silent gateway could repeat. Until then
it left the table `vento_pins` and its rules unchanged for both IP versions, although the IPv6 default route moved. It also
removed the local route of a former lease until that gateway answered.

**Fix.** The daemon adopts the lease from the address of `vento-stable`, and the former lease from its local route. Version 0.2.0
leaves both in the kernel too. If another program has removed the address while no daemon ran, the table still waits for an
answer or for the IPv4 failover.

**Test.** `test_connections_survive_restarts_of_the_home_during_an_outage`.

**Cost.** One dump of the addresses at a restart.
