# A bridged relay enlarged the tunnel's fragments

**Found by** a model tester of clients. 0.2.0 has it too.

**Symptom.** TCP to a stable address stalled for good if a home with a bridge as its mesh interface preceded a link with an MTU of 1,280.

**Cause.** With br_netfilter, connection tracking reassembles in the bridge. The delivery to IPv6 clears the fragment size, so the relay forwarded the packet whole.
The sender already used the minimum MTU and could not react to the error.

**Fix.** `vento_edge` and `vento_pins` mark UDP fragments between locators as untracked before the reassembly, if they arrive on a mesh bridge and are for another node.

A model tester of that fix found a regression: the errors about those fragments were invalid, so another firewall dropped them. They are untracked too. A second tester found that a later router can quote the reassembled packet, so this covers all errors in transit about UDP between locators
(`test_errors_about_untracked_fragments_pass_a_firewall_that_drops_invalid_packets`, which fails without that).
A third found that errors about tracked datagrams were then no longer related. The rules now follow connection tracking, where they affect only invalid errors
(`test_errors_about_tracked_datagrams_stay_related_on_a_bridged_home`).

**Cost.** Another firewall on such a relay sees the single fragments, of which only the first has ports.

**Open.** A relay on which only another firewall tracks connections has neither chain. The rule needs the `ct` and `fib` expressions, which a plain relay does not require,
so it was not added to the tables that every node has.
The same tester showed that a bridge also enlarges a LAN host's fragments to a fixed prefix or a locator. The edge firewall has to track those, so the exemption cannot cover them, and no other fix was tried.
`test_fragments_from_a_stable_address_cross_a_bridged_home` is expected to fail.

**Test.** `test_tunnel_fragments_cross_a_bridged_relay_with_connection_tracking`. The cases `lan` and `pins` fail without the fix; `other_firewall` is expected to fail.
