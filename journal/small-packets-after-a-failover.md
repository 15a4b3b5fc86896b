# Small TCP segments needed the daemon after a failover

Found by a model tester of clients. A home failed over to a gateway whose path has an MTU of 1,280. A restart of its daemon then
stalled an exchange of single bytes for 7 s.

**Cause.** The rules of the slots and the rule for small packets have the same priority. If the former came first, the table of the
present slot led all TCP segments to the daemon.

**Fix.** A session that requires fragmentation has no route in the table of its slot. Its packets pass on to the rule for small
packets and to the default route, as without a former gateway. The priorities stay, so an upgrade replaces no rule.

**Test.** `test_small_segments_need_no_daemon_after_a_failover_to_a_path_with_the_minimum_mtu`.

**Cost.** None.
