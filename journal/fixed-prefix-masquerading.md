# A default uplink without an address ended the masquerading of fixed prefixes

Found by the model tester of gateways. A fixed prefix stayed announced and got no replies.

**Cause.** The loop over the prefixes returned at the default prefix.

**Fix.** It continues.

**Tests.** `test_fixed_prefix_is_masqueraded_while_the_default_uplink_has_no_address`.
