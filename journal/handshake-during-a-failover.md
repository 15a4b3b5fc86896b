# A TCP handshake that coincided with a failover hung

Found when `test_downloads_survive_outages_that_change_the_gateway` failed in about one run of 25. The failover and the
retransmissions of a SYN both count from the first SYN, so they often coincide.

| Version | Cause | Fix |
|---|---|---|
| IPv4 | A SYN between the replacement of `vento_pins` and the removal of the old slot's handshakes moved its connection to the new slot. The entry stayed, with its translation to the old lease | Only the first SYN sets the slot |
| IPv6 | For some milliseconds, `vento_pins` had the new state and its guard the old one. A SYN got the packet marks of both slots and left through one gateway, while its connection got the other's slot | A chain replaces the packet mark of the other slot, so the last chain decides both marks |

**Test.** `test_handshakes_during_failovers_complete` failed in 5 of 8 runs without the fixes.

**Cost.** None.

**Rejected.** Removing the handshakes of both slots would also remove those that the new gateway has just answered.
Emptying the guard before the change left about one hang in 400 failovers, probably because the kernel runs the old and the new table for an instant of the commit.
