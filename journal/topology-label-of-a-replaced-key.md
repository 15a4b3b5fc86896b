# The topology page showed a unique name of the former key

Found by a model tester of the operator's tools. After `clone_detected` or `key_loaded`, a router with a shared name had the label of another or of no router.

**Cause.** `ventoctl` took the digits from the node ID, which stays until a restart.

**Fix.** A node report has the stable ID if it differs, and the graph has each node's `unique_name`. Version 0.2.0 skips the field and never sends it.

**Test.** `test_topology_page_has_the_unique_name_of_a_replaced_key`.
