# A link that dropped packets of 1,280 bytes stayed in use

**Found by** the model tester of links. In a ring, one link dropped packets above 1,000 bytes. It kept its routes, and the log said that it delivered 1,280.

**Cause.** The MTU search assumed its lower bound, and small probes kept the adjacency.

**Fix.** The search tests the lower bound. A link that fails is suspect until a later search succeeds, and `doctor` names it. Suspicion, unlike a marginal cost, also
reroutes between the parts of a group, and renumbers nobody.

**Limit.** A full queue with a limit in bytes also drops only large packets. The test is therefore inconclusive while the link has both load and a queue.

**Correction.** A model tester of the operator's tools filled a radio's queue with small packets, and the routes got an MTU of 1,280: the limit covered only the test of the lower bound.
Behind a queue, the losses that refute an earlier result now need a reply to a request of 1,280 bytes. That costs up to 2.5 kB for each attempt after a loss.
A first search behind a full queue still ends at 1,280, which is safe. The test is `test_queue_that_small_packets_fill_keeps_the_mtu`.

**Second correction.** The model that wrote the first found that a smaller MTU stayed unknown for over 60 s while overload kept a queue with a limit in packets full. The probe took the
last free entry, so the second request was always dropped, and no attempt was evidence. Behind a queue, an attempt without a reply is now repeated in the opposite order. The routes get the lower bound
3 s after a search began, not after 3 s of its pacing time. The test is `test_smaller_mtu_is_found_behind_a_queue[full]`.

In the opposite order the queue itself can drop the probe. The orders alternate, so a size that the link delivers is refuted at most as often as it is confirmed, and eight refutations
come first in under 0.4% of the searches (calculated). The routes then have too small an MTU until the next search. A search without replies takes twice as many attempts, and each refutation allows three more timeouts.

**Tests.** `test_routes_avoid_a_defective_link_until_it_recovers[below_minimum_mtu]` and `MtuSearchTest.TestsTheMinimumMtu`.
