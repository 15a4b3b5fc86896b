# A saved ruleset could not be loaded

Found by the model tester of clients and that of the operator's tools. `nft -f` refused the output of `nft list ruleset`, so the
owner's firewall was absent after a boot.

**Cause.** nft 1.0.6 cannot parse an empty interface name or a route lookup against a set, and needs the interface of each index.

**Fix.** The tables use names, and a reverse path check.

**Tests.** `test_saved_ruleset_loads_at_boot_and_beside_the_daemon`.
