# A TCP handshake that coincided with a failover hung

Found when `test_downloads_survive_outages_that_change_the_gateway` failed in about one run of 25. The failover and the
retransmissions of a SYN both count from the first SYN, so they often coincide.

| Version | Cause | Fix |
|---|---|---|
| IPv4 | A SYN between the replacement of `vento_pins` and the removal of the old slot's handshakes moved its connection to the new slot. The entry stayed, with its translation to the old lease | Only the first SYN sets the slot |
| IPv6 | For some milliseconds, `vento_pins` had the new state and its guard the old one. A SYN left through one gateway, and its connection got the other's slot | The guard is emptied before the table changes |

**Test.** `test_handshakes_during_failovers_complete` failed in 5 of 8 runs without the fixes.

**Cost.** One more nftables transaction at a change beside a former gateway. For those milliseconds, no guard covers a `flush ruleset`.

**Rejected.** Removing the handshakes of both slots would also remove those that the new gateway has just answered.
