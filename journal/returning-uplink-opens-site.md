# An uplink that returned on another network opened its site

**Found by** a model's review, and reproduced with real daemons.

**Symptom.** Until the new router's advertisement, the mesh reached the prefix that it names. So it did after an absence that outlasted the prefix's lifetime.

**Cause.** An interface that had once been an uplink never waited for an advertisement again.

**Fix.** An uplink is known with its IPv6 subnets. Another subnet starts the wait, unless the daemon has read an advertisement since the uplink's return. The expiry
of a site prefix makes the absent uplinks unknown.

**Cost.** An uplink without advertisements that gets another subnet closes the /48 around it for 4 s.

**Test.** `test_returning_uplink_is_closed_until_its_advertisement`.

**Follow-up.** On a loaded host that test failed in 10 of 30 runs. A kernel worker sends the notification of an address with `nodad`, so the daemon could see the later route first,
and took the uplink for the known one. The site was open until the notification came. A default gateway now dumps its addresses before it opens the firewall for a new IPv6 default route,
which costs one dump for each such route. The test is unchanged.
