# A home's own route to a fixed prefix was not masqueraded

Found by the model tester of clients. Its LAN lost a prefix that the rest of the mesh reached.

**Cause.** Only uplinks and announced prefixes had translations.

**Fix.** The LAN is also masqueraded to up to 128 learned prefixes on any interface outside the mesh.

**Tests.** `test_own_route_to_a_learned_prefix_is_masqueraded`.

**Follow-up.** The model tester of the edge fixes found that another node's announcement then ended connections to a home's own
subnet inside the prefix. The translation needs an own route to exactly the prefix, and spares flows that get replies
(`test_learned_prefix_changes_no_source_towards_an_own_subnet_inside_it`).
