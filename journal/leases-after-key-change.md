# A former clone changed its leases at its first restart

Found by the model tester of clients. The IPv4 connections of its clients ended.

**Cause.** The lease table kept the key of the daemon's start.

**Fix.** It starts anew when the key changes.

**Tests.** `test_gateway_that_replaced_a_cloned_key_keeps_its_leases_in_a_restart`.
