# doctor passed while a firewall blocked IPv4

Found by the model tester of the operator's tools. A dual-stack gateway had withdrawn IPv4, and got only a warning.

**Cause.** `no_forwarding` counted as an uplink with one IP version, and tables of the family `ip` were not read.

**Fix.** It is a failure, and a node that forwards IPv4 reads those tables.

**Tests.** `test_doctor_fails_if_a_firewall_blocks_only_ipv4`.
