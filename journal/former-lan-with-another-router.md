# A former LAN with a second mesh router lost its default route

- **Found by** a model tester of the gateways' fixes. No release has the bug.
- **Symptom:** two mesh routers shared a LAN, where another program advertised a public subnet of the first. When the first lost `lan-interface`, the hosts lost their default route through it until that program's next advertisement.
- **Cause:** the [test for an uplink](restored-file-names-the-uplink.md) counted the default routes through the second router: the one that the kernel learns from its advertisements, and the daemon's own in table 124.
- **Fix:** the test ignores the daemon's gateway routes, and routes with a mesh router's preference and hop limit.
- **Cost:** an uplink whose only default router is a mesh router counts as a former LAN if a restored `lan-prefixes` names it.
- **Test:** both cases of `test_former_lan_with_another_subnet_and_router_keeps_the_default_route` fail without the fix.
