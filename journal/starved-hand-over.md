# A busy coordinator never handed over

**Found by** the simulated fault campaign, in `move-restarts` seed 7710014.

**Symptom.** A redundant identity still existed after 120 s, because it coordinated its group from behind links of 100 and 300 ms.

**Cause.** A successor must have the latest round. Renewals made the rounds follow each other, and the successor was farther away than the quorum.

**Fix.** Once a departing coordinator's hand-over is 15 s overdue, the next round waits for the successor, for up to 3 s or a fifth of the lease.
A first version also waited for a hand-over towards the center. In a simulated mesh with many links of 300 ms and a lease of 20 s, leases expired after such a hand-over.

**Test.** `HandOver.RoundWaitsBrieflyForASuccessorThatIsOverdue`.
