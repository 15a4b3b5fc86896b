# A crash during an IPv4 failover ended the connections

Found by a model tester of the session fixes, who killed a home's daemon when the new lease appeared on the tunnel device. A download
then stalled for good in 4 of 4 runs.

**Cause.** The tunnel's address changes before the routes. The next daemon paired the previous gateway, from table 120, with the new
gateway's lease, from that address. When the gateway answered with its own lease, the connections of its slot were removed as stale.

**Fix.** A route in table 120 records the lease, and changes in the same netlink request batch as the gateway's record. The address
counts only without that route, as after an upgrade from 0.2.0.

**Test.** `test_connection_survives_a_crash_between_the_changes_of_the_lease_and_the_routes`.

**Cost.** One route on a home with a lease.
