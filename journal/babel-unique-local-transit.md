# A Vento gateway took Babel's transit traffic

**Found by** a model tester of clients, with babeld 1.12.1.

**Symptom.** A router that ran only Babel, with an address in `fd12::/64`, lost the IPv6 Internet as soon as its neighbor learned a Vento gateway.

**Cause.** The transit rules matched all of `fc00::/7` as a shorthand for the two mesh spaces. The gateway drops other unique local sources.

**Fix.** The rules match the two mesh spaces and the unique local prefixes that Vento nodes announce. The first version lacked the latter, and would have sent
the replies from such a site into a relay's private uplink.

**Cost.** Two to eight rules per mesh interface instead of one. With over six announced unique local prefixes, the rule for `fc00::/7` returns, and with it this bug.

**Tests.** `test_unique_local_transit_follows_the_default_route_of_babel` fails without the fix.
`test_transit_from_an_announced_unique_local_prefix_follows_the_learned_route` covers the announced prefixes.
`test_announced_unique_local_prefixes_leave_other_sources_to_babel` passes with six prefixes, and is expected to fail with seven.
