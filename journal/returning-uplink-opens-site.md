# An uplink that returned on another network opened its site

**Found by** a model's review, and reproduced with real daemons.

**Symptom.** Until the new router's advertisement, the mesh reached the prefix that it names. So it did after an absence that outlasted the prefix's lifetime.

**Cause.** An interface that had once been an uplink never waited for an advertisement again.

**Fix.** An uplink is known with its IPv6 subnets. Another subnet starts the wait, unless the daemon has read an advertisement since the uplink's return. The expiry
of a site prefix makes the absent uplinks unknown.

**Cost.** An uplink without advertisements that gets another subnet closes the /48 around it for 4 s.

**Test.** `test_returning_uplink_is_closed_until_its_advertisement`.
