# Differing leases shrank locator lifetimes at each hop

**Found by** the model tester of the core.

**Symptom.** On an idle chain with leases of 30 and 3,600 s, the last node's lifetime fell to 12 s, and a carrier loss of 5 s renumbered it.

**Cause.** A sender shortens a deadline by 1% of the time since it read the receiver's clock. The receiver sent its clock after a tenth of its own lease, however short the deadline was.

**Fix.** That interval is also at most a fifth of the remaining time of the received deadlines.

**Test.** `Gossip.ReceiverOfAShorterLeaseSendsItsClockSooner`.
