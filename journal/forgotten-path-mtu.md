# Large packets are lost after the kernel has forgotten their path MTU

**Found by** a model tester of clients, with long-running flows. Release 0.2.0 has it too.

**Symptom.** Behind a link with an MTU of 1,280, a sender of one 1,248-byte packet every 33 s lost all of them. Dense flows lost one packet every 30 s.

**Cause.** The daemon's permanent neighbor entries lacked `NTF_ROUTER`. The kernel's garbage collection removes every path MTU of a route through such a neighbor (`rt6_age_examine_exception`).
A path MTU also expires after 10 min. The fragmenter's next packet then left unfragmented, and its sender, already at the minimum MTU, could do nothing with the error.

**Fix.** The entries have the flag, and the fragmenter repeats its latest packet if a Packet Too Big error quotes it. A dense flow can still lose a round trip's large packets every 10 min, as on any IPv6 path.

The same cause stalled a TCP connection for over 132 s after a silent cut of 18 s, because each retransmission was spent on a new discovery. Now only the first is, and the data arrived after 42 s.

**Failed attempt.** With `IPV6_MTU` of 1,280 on the fragmenter's socket, the packet was still lost.

**Test.** Both cases of `test_large_packets_pass_after_an_idle_time` fail without the fix.
