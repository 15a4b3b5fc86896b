# Two records for the next daemon were not restored within 3 s

Found by a model tester of the operator's tools, with a deleted route of table 119 and a flushed set `ipv4_forwarding`.

**Cause.** No packet uses either. The routes returned only with the periodic reconciliation, and the check of the edge table read only one of its sets.

**Fix.** Another program's removal of a route in table 119 or 128 repeats the tunnel's setup at its next check. The edge table's check reads all four sets.

**Tests.** `test_routes_of_the_correspondent_table_are_restored`, `test_set_of_forwarding_interfaces_is_restored`.
