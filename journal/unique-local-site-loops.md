# A unique local site's packets looped on their way to a fixed prefix

- **Found by** a model tester of the gateways' fixes.
- **Symptom:** one gateway announced a fixed prefix that it reached through its default route, and a third node announced `default`. Packets from an announced site `fd82::/48` to that prefix looped until their hop limit ended.
- **Cause:** the learned default route, or a learned prefix around the announced one, won over the gateway's own default route. The route that prevents this applied only to sources in the mesh's two spaces.
- **Fix:** the gateway also installs that route for each learned unique local prefix, if the uplink's route applies to such sources.
- **Cost:** one route for each pair of such an announced prefix and a learned unique local prefix.
- **Test:** both cases of `test_unique_local_site_reaches_a_fixed_prefix_behind_a_default_route` fail without the fix.
