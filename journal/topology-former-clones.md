# `topology` showed former clones as one node

**Found by** the model testers of the operator's tools and of request histories.

**Symptom.** Five routers from one image were one node with links to itself.

**Cause.** The graph was keyed by `node_id`, which a former clone keeps until its next start.

**Fix.** It is keyed by incarnation, and a repeated `node_id` gets a suffix. Two incarnations are one router if they have one locator, or stand for the same link, as after a restart during the collection.

**Test.** `test_topology_has_each_router_that_started_from_one_state_file`.
