# A changed lease never applied

**Found by** the model tester of addressing.

**Symptom.** After every daemon had been restarted with `lease-seconds 300`, locators still had a lifetime of 10 s. A lowered lease did not apply to the slots either.

**Cause.** A slot kept the lease of its grant. A renewal named none, and a reclaim could only raise it.

**Fix.** Every request names its lease, and the reply grants that one. The table has the higher value before the reply leaves. It gets a lower value only once no earlier reply
can outlast it; a new coordinator assumes that such a reply has just been sent.

**Test.** `tests/daemon/test_daemon_lease_change.py`, `SlotAllocatorTest.RenewalRaisesTheLease` and `SlotAllocatorTest.SlotOutlastsTheLongerLeaseAfterItIsLowered`.
