# The package upgrade stopped at a prompt

**Found by** the model tester of the operator's tools.

**Symptom.** On a configured router, an unattended upgrade from 0.2.0 failed at dpkg's question about `/etc/vento/ventod.toml`, and the old daemon kept running.

**Cause.** Two comments of that conffile had been corrected. The test of upgrades installs one package twice, so it could not see that.

**Fix.** The file is that of 0.2.0 again. Its comments were imprecise but harmless, and the manual has the exact statements.

**Test.** `test_default_configuration_is_that_of_the_release`.

**Later.** The sample must also have every key, so `deny-clients` could satisfy only one of the two tests. The file stays frozen, and the test of the keys lists the later ones itself.
