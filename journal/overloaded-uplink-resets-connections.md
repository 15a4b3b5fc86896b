# An upload that filled a gateway's uplink reset every client's connections

Suspected by a model tester of clients. With 16 TCP uploads through 1 Mbit/s and a queue of 2 s, the health check failed within 35 s, and
both downloads of a home ended. Three runs with other queues and loads kept the check.

**Cause.** The gateway refused its sessions after 1.45 s without an echo reply, and a client forgot a gateway that refused.

**Fix.** The refusal says whether only the health check fails (`is_temporary`). The client changes at once, as before, and treats the gateway
like a silent one: its TCP connections stay with it for 50 s, and for good if it accepts again. Without another gateway the session stays.

**Rejected.** A longer timeout, or silence instead of the refusal, misses the failover time of 2 s. Received traffic is no evidence under a UDP upload.

**Cost.** After a real upstream failure, TCP connections stall for 50 s before they are reset, and a client without another gateway gets no local error for as long.
UDP flows still get another public address. Version 0.2.0 skips the field and never sends it, so both ends need the fix.

**Tests.** `test_downloads_survive_a_failed_health_check`, `GatewaySelectorTest.TemporaryRefusal*`.
`test_download_stays_with_a_gateway_that_has_withdrawn_once` needs a session that ends, and now removes the uplink's route for that.
