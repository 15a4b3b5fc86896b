# A restart without a session forgot the slot of the connections

**Found by** a model's review, and reproduced with real daemons.

**Symptom.** A client had changed its gateway once, and restarted while that gateway was withdrawn. At a later outage, a TCP connection from before the restart was reset.

**Cause.** Only the route of a session recorded the slot. The next daemon began with slot 0, and gave slot 1, which marked the connection, to the next gateway.

**Fix.** Without a session, a route in table 120 records slot 1.

**Test.** `test_download_stays_with_a_gateway_that_has_withdrawn_once[before_restart]`.
