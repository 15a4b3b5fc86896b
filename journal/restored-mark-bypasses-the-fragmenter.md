# A restored connection mark sent large packets past the fragmenter

**Found by** a model tester of the gateway fixes. No release has it.

**Symptom.** With `meta mark set ct mark` on a home and a link of MTU 1,280 on the path, TCP connections from the mesh to the home or its LAN stalled.

**Cause.** Bit 27 means "from the mesh" in the connection mark, and "small packet" in the packet mark.

**Fix.** The chains of `inet vento_small` clear the bit before they set it. It costs one rule in each. They have priority 0, so they follow `mangle` chains; a rule that restores marks still later must leave the bit out.
The first version cleared it in every packet, and so sent a VPN's outer packets with the mark 0x6d6f6c65 into the VPN, as a model tester of the late fixes found.
The rules now match only packets that are routed to the lookup device, which costs a route lookup in prerouting;
`test_small_packet_rules_keep_the_marks_of_packets_outside_the_tunnel` fails without that.

**Test.** `test_restored_mark_does_not_send_large_packets_past_the_fragmenter` fails without the fix.

**Follow-up.** A model tester of the narrower rules found that a restored bit 27 selected the session's route in table 128 for packets to the router's own announced prefix, if the path to its gateway needed fragmentation.
The prerouting chain now also clears the bit if the packet's route leads to `vento-stable` with its mark, and elsewhere without it. That costs two route lookups for a packet that arrives with the bit.
The output chain has no such rule, because a VPN's socket may have the bit in its mark. `test_restored_mark_does_not_send_packets_for_an_announced_prefix_to_the_gateway` fails without the fix.
