# An upload that filled a gateway's uplink reset every client's connections

Suspected by a model tester of clients. With 16 TCP uploads through 1 Mbit/s and a queue of 2 s, the health check failed within 35 s, and
both downloads of a home ended. Three runs with other queues and loads kept the check.

**Cause.** The gateway refused its sessions after 1.45 s without an echo reply, and a client forgot a gateway that refused.

**Fix.** The refusal says whether only the health check fails (`is_temporary`). The client changes at once, as before, and treats the gateway
like a silent one: its TCP connections stay with it for 50 s, and for good if it accepts again. Without another gateway the session stays.

A model tester of gateways then found that such a refusal skipped a healthy former gateway while a probe to it was in flight, and a third gateway displaced it.
A former gateway that has accepted now counts as silent only after 3 s without an answer.

**Fix of the check.** A late reply always counted, but a queue that fills at once leaves a gap between two replies. The edge firewall now counts TCP acknowledgments without data
from each announced prefix, which show that the uplink delivers in both directions. Each keeps the check alive for 0.7 s, up to 5 s after the last echo reply.
They count for the other prefixes on the same uplink only while their own echo replies are missing too.
A failure that stops them is found as early as before. One that affects only the `health-check` hosts takes up to 5 s during an upload.

**Open.** The check still fails without TCP uploads to a prefix that has a `health-check` host. Under a UDP upload nothing returns for 1.5 s, exactly as
in a failure. Acknowledgments from an unchecked prefix would hide a failure of the checked one. `test_udp_burst_in_a_deep_queue_keeps_the_health_check` is the expected failure.

**Rejected.** A longer timeout, or silence instead of the refusal, misses the failover time of 2 s. Received traffic is no evidence under a UDP upload.

A prototype stopped the timeout, up to the limit of 5 s, while no echo request left the gateway's own queue (`SIOCOUTQ`). It kept the check under a UDP burst and a continuous upload through `tbf`.
But an uplink whose queue has stopped, like a modem without signal, was found after 5.1 s instead of 1.5 s, and a gateway cannot see the usual deep queue, which is in the modem.

**Cost.** After a real upstream failure, TCP connections stall for 50 s before they are reset, and a client without another gateway gets no local error for as long.
If the check fails, UDP flows still get another public address. Version 0.2.0 skips the field and never sends it, so both ends need the fix.

A model tester of the fix showed that IPv4 uploads still fail a check that has only IPv6 hosts. Counting IPv4 acknowledgments for it would delay the detection of every IPv6 outage to 5 s, so that stays open.

**Tests.** `test_acknowledgments_extend_the_health_check_timeout_up_to_a_limit`, `test_upstream_failure_during_an_upload_is_found_in_time`,
`test_ipv6_upload_extends_the_ipv4_timeout_only_if_both_checks_are_overdue`,
`test_downloads_survive_a_failed_health_check`, `GatewaySelectorTest.TemporaryRefusal*`.
`test_download_stays_with_a_gateway_that_has_withdrawn_once` needs a session that ends, and now removes the uplink's route for that.
