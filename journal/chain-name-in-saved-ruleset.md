# A saved ruleset with the chain `count` does not load

**Found by** a model tester of the operator's tools.

**Symptom.** On a router with a tunnel as a mesh interface, `nft -f` refused the output of `nft list ruleset`, so the operator's firewall would be absent after a boot.

**Cause.** After a rule with `ct mark set ... snat`, nft 1.0.6 takes `count` for a keyword.

**Fix.** The chain of `inet vento_local` is named `buckets`.

**Test.** `test_saved_traffic_meter_loads_after_a_translation_rule` fails without the fix.
