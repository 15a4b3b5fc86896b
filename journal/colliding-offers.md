# One gateway's offer hid another's for good

**Found by** a model's review, and reproduced with real daemons.

**Symptom.** One pair in 32 of the gateways that begin to announce together chose the same destination. A client of the nearer one then knew no other, and
stayed with it when its tunnel failed while its routes remained.

**Cause.** A gateway kept its destination, and its own route hides every other to that destination.

**Fix.** At a random time 2 to 6 s after a change of its announcements or its locator, a gateway moves its offers to free destinations. They have both for 2 s.

**Cost.** Two more route updates through the mesh for each such change. Version 0.2.0 passes them on. A collision that begins in a partition lasts until one of
the two gateways moves, restarts or changes its announcements.

**Test.** `test_gateways_that_offer_the_same_destination_are_both_known`.

**Open.** Until the first move, the two hide each other. Only the nodes between them hear both offers, so an earlier move would need a new message from those.
`test_client_probes_both_gateways_that_start_together` is the expected failure.

The collision in a partition has no test. Each gateway draws its destination at random, so a test would wait for 32 moves of about 6 s on average, and then
need a healing that moves neither gateway.
