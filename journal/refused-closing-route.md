# A refused closing route ended a gateway's IPv4

**Found by** a model tester of the edge fixes. It was a regression of the [closing routes](flush-ruleset.md).

**Symptom.** A gateway whose LAN interface had an MTU below 1,280 never announced `0.0.0.0/0`, and a home's route changes came late.

**Cause.** The kernel refuses an IPv6 route through such a link for good. The error ended each update before the rules and IPv4 forwarding, and delayed the
next one. A kernel without `CONFIG_IPV6_SUBTREES` refuses the source-specific closing routes likewise. One without `CONFIG_IP_MULTIPLE_TABLES` accepts every
route into its main table, where the `blackhole` default route could replace the uplink's.

**Fix.** A refused closing route causes only a warning, and the next update requests it again. The closing routes of an IP version are omitted unless the kernel
lists its rule for the local table.

**Cost.** What a missing route would close stays open after `flush ruleset` without a daemon.

**Tests.** `test_refused_closing_route_blocks_no_other_change`, and `test_closing_routes_are_omitted_without_policy_routing`, which imitates such a kernel by
deleting the rules. No kernel without these options was run; their behavior is from the kernel's source.
