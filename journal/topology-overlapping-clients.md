# Overlapping `topology` clients failed

**Found by** the model tester of the operator's tools.

**Symptom.** 18 of 30 clients ended with "another client has restarted the collection".

**Cause.** A new client replaces a complete collection, whose last page an earlier client may not have read.

**Fix.** That client reads the new collection from its start.

**Test.** `test_overlapping_topology_clients_get_the_whole_mesh`.
