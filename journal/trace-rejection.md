# `trace` took a rejection for the destination

**Found by** the model tester of the operator's tools.

**Symptom.** With an nftables `reject` on a transit router, `ventoctl trace` printed `reached` and exited with 0.

**Cause.** Any "port unreachable" counted as an arrival.

**Fix.** Only one from the destination address does.

**Test.** `test_trace_does_not_take_a_rejection_on_the_path_for_the_destination`.
