# The first start beside a running babeld interrupts Babel

**Found by** two model testers, with babeld 1.12.1. The bug is open.

**Symptom.** Babel's transit through the router stopped for 17 to 20 s with a hello interval of 1 s, and for about 73 s with the default of 4 s. A restart of babeld did not shorten that.

**Cause.** The kernel takes the newest link-local address as the source of babeld's packets, so its neighbors lose it and meet a new router. Adding such an address
with `ip` has the same effect.

**Attempt.** With the address added as deprecated, babeld kept its source and nothing was lost. With MAC authentication, however, Babel had not recovered after 45 s:
babeld signs for the first link-local address that the kernel lists, which is still the newest. That is worse than the bug.

**Test.** `test_first_start_keeps_the_link_local_source_of_other_programs`, which is expected to fail.
