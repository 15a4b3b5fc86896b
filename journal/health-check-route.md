# The health check took another route than the packets of clients

Found by the model tester of gateways. A gateway with a backup uplink stayed announced and delivered nothing after a carrier loss.
A VPN with `::/1` hid its failure in the same way.

**Cause.** The daemon skipped routes that the kernel uses.

**Fix.** It selects as the kernel does, which skips a route without carrier only with `ignore_routes_with_linkdown`.

**Tests.** `test_backup_uplink_counts_only_if_the_kernel_uses_it[0]`, `test_health_check_follows_the_routes_of_a_vpn`.

**Follow-up.** The model tester of the edge fixes found that routing rules, such as those of wg-quick, had the same effect. If
another table has a default route, the daemon asks the kernel for a client's route, and probes through its interface where its own
packets can (`test_health_check_follows_routing_rules`).
