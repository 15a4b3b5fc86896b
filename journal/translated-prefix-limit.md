# Only 128 prefixes of a gateway without a stable address worked

- **Found by** a model tester of the operator's tools.
- **Symptom:** a home reached 128 of 200 announced prefixes, and `doctor` passed.
- **Cause:** clients translated their sources for at most 128 prefixes, while `announce` permits 256.
- **Fix:** the two limits are equal, and the manual names the one for all such gateways together.
- **Cost:** up to twice as many rules on a client of such gateways.
- **Test:** `test_gateway_without_a_stable_address_serves_all_its_prefixes`.
