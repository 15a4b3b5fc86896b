# The LAN resolver discarded queries every 2 s

**Found by** the model tester of clients.

**Symptom.** About one query in 1,000 got no answer, in bursts of 100.

**Cause.** To find out whether another server wants port 53, the daemon closed its socket and bound it again.

**Fix.** It does so only when the addresses of the sockets on that port have changed. Comparing their number missed a server that restarted on another address.

**Test.** `test_queued_queries_survive_the_check_for_another_server`.
