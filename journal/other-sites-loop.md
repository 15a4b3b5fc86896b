# Public sites and a gateway's own site looped on their way to a fixed prefix

- **Found by** a model tester of the operator's tools.
- **Symptom:** one gateway announced a fixed prefix that it reached through its default route, and another announced a prefix around it. Packets from a public site, or from the first gateway's own site, looped until their hop limit ended.
- **Cause:** the learned prefix won over the default route for every source. The route that prevents this applied only to mesh addresses and learned unique local prefixes.
- **Fix:** while a learned fixed prefix overrides the uplink's route, the gateway also installs that route for `fc00::/7` and `2000::/3`.
- **Cost:** two routes for each such announced prefix.
- **Test:** `test_public_site_reaches_a_fixed_prefix_inside_a_learned_one` and `test_own_site_reaches_a_fixed_prefix_inside_a_learned_one` fail without the fix.
- **Source-specific default route:** the uplink accepts no address of a unique local site, and only mesh addresses are masqueraded. An `unreachable` route for each such site ends that loop (`test_site_packets_do_not_loop_at_a_source_specific_default_route`). A public site inside a learned fixed prefix was not tested.
