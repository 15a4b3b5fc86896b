# IPv4 forwarding outlived its filter

Found by the model tester of gateways and that of the operator's tools. After any restart, an uplink that lost its default route
kept forwarding, and its hosts connected to the LAN.

**Cause.** A daemon disabled only what its own process had enabled, and filtered only the present uplinks.

**Fix.** The daemon owns forwarding on every interface that needs it, by index, so a renaming changes nothing. The set
`ipv4_forwarding` of the edge table records that for the next daemon. Forwarding is disabled before the filter goes, and an
interface on which that fails stays filtered. Cost: an operator's own per-interface setting ends with the interface's role. What
an earlier version has already left behind is unknown, and ends with a reboot.

**Tests.** `test_ipv4_forwarding_ends_with_its_filter_after_a_restart`.

**Follow-up.** The model tester of the edge fixes found that the record is missing in an upgrade, and after a `flush ruleset`
while the daemon is stopped. If the tunnel forwards IPv4, a daemon without a record takes over the present uplinks. Until it
starts, such a flush leaves forwarding without a filter, which no process can restore. That is open
(`test_flush_of_the_ruleset_without_a_daemon_keeps_the_lan_closed`).

A model tester of the operator's tools found that a saved ruleset carries the indexes across a boot, after which they may name other interfaces.
The record counts only if the kernel also has a daemon's routes or tunnel (`test_saved_ruleset_disables_no_forwarding_after_a_boot`).
An old ruleset that is loaded between a stop and a start is still believed.

A second model tester showed that the tunnel may have inherited its forwarding from `net.ipv4.conf.default`, so that a restart ended the operator's own.
With that setting the daemon takes over nothing (`test_restart_keeps_the_ipv4_forwarding_that_the_operator_has_enabled_by_default`).
