# Packets loop for 4 s after an interface goes down

**Found by** a model that was testing TCP's backoff: a sender got no "no route" error in the first 4 s of an outage.

**Symptom.** After `ip link set down` or the deletion of an interface, packets to the nodes behind it circulated between that router and its neighbor until their hop limit ended. That multiplies
their load on the link by over 100. Release 0.2.0 does the same. A loss of carrier does not.

**Cause.** Every node keeps a withdrawn route for 4 s, so the retained routes form a tree that ends at the lost link. The kernel removes the routes through an interface that is down, so
that router used the enclosing route, towards the coordinator, whose next hop still sent the packets back. The simulator's kernel keeps such routes.

**Fix.** A route into the locator space is `unreachable` while its interface is down or absent.

**Test.** Both cases of `test_packets_do_not_loop_after_the_interface_to_a_leaf_is_lost` fail without the fix.
