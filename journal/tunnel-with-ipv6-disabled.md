# With IPv6 disabled by default, a failed tunnel never returned

**Found by** the model tester of links. With `net.ipv6.conf.default.disable_ipv6=1`, a busy UDP port or the deletion of both devices removed the
stable address for good, and the error blamed `CONFIG_LWTUNNEL`.

**Cause.** The setup relied on a later link notification to enable IPv6 on its new devices. A retry after a failure deleted them before that.

**Fix.** The setup enables IPv6 on each device when it sets it up.

**Test.** `test_tunnel_returns_with_ipv6_disabled_by_default`.
