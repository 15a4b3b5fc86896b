# UDP flows kept a stale translation, or none

Found by the model tester of gateways. After an uplink returned, a prefix changed, or a client returned to a gateway, a running
flow got no reply for as long as it sent.

**Cause.** The kernel selects a translation at the first packet, and the flow keeps its entry alive.

**Fix.** The triggers are too many to list, and some change nothing that the daemon sees. So a chain after the translation
compares each later packet with the cases that the translation chain is built from. It marks and counts a connection that does not
fit, and drops an untranslated packet. The daemon deletes the marked entries. An established, translated TCP connection is left
alone. Cost: a node with a LAN or an announcement wakes twice a second, and its outgoing packets pass a second chain.

**Tests.** `test_lan_flows_follow_the_own_uplink_and_the_mesh`, `test_flows_that_precede_the_masquerading_get_it`,
`test_flow_follows_a_prefix_change`.

**Follow-up.** The model tester of the edge fixes found that an unnumbered uplink kept a removed address. Its flows are compared
with the addresses of all interfaces, or with the local routing table if there are many
(`test_flow_through_an_unnumbered_uplink_follows_a_prefix_change`).
