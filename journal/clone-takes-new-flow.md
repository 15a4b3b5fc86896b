# A clone took a new flow from a reachable original

**Found by** the [independent check](independent-check.md), and reproduced by the model tester of request histories.

**Symptom.** On links of 40 ms, the first 3.9 s of a new flow reached a clone that had just started next to the sender.

**Cause.** A requester that knew no incarnation used the first answer. Its first attempt went only to an adjacent node with the key, so the original was never asked.

**Fix.** A node that has booted with a stored key marks its answers as tentative for 10 s in each network. The requester then asks the replicas too,
buffers the packets for 400 ms plus four round trips, and uses the incarnation that started first. A restarted daemon whose state file names its inherited locator marks nothing.

**Cost and limit.** The first packet of a new flow to a router that has just rebooted waits 0.4 to 1.5 s longer. Existing flows do not.
No message proves that an original is absent, so one that answers even later gets the flow only then. A requester of version 0.2.0 ignores the mark.

**Test.** `test_adjacent_clone_gets_no_new_flow_of_a_reachable_original`.
