# `doctor` passed with an unusable LAN interface

**Found by** a model tester of the operator's tools.

**Symptom.** `lan-interface` was down, or named a bridge port, `lo` or `vento-stable`. No host was served, `lan_error` was null, and `doctor` passed.

**Cause.** `lan_error` held only the kernel's refusals, and the kernel accepts an address on such an interface.

**Fix.** The status report also examines the link. A missing carrier is no error, because a LAN may have no host.

**Test.** `test_doctor_fails_for_an_unusable_lan_interface`.
