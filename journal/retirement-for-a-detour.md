# An identity retired in favor of one that became a detour

**Found by** the model tester of routing.

**Symptom.** A member of a group restarted, and 3 s later an adjacent hub. No link failed, but 64 of 70 nodes renumbered.

**Cause.** The hub attached to every group of every neighbor. The group's old identity retired in its favor. The member's next loss notice then made the new
identity a detour, and the group closed. An identity on the path of a grant could do the same.

**Fix.** A restarted node attaches only to the groups that a neighbor lists for it. A probe also carries the least age of the identities that may accept it.
That age covers the losses that the prober has heard of, and those that nobody can have detected yet. Passing the prober's age on to its successor was rejected by reasoning:
a hub that also joins a real split would then hide it.

**Cost.** An identity whose only bypass is a newer identity retires up to 13 s later. `Probe` has one more field, which earlier versions skip.

**Test.** `RedundantIdentityTest` in `src/core/migration/retirement_test.cpp`, and `Restart.AttachesToNoGroupThatThePreviousDaemonWasNotIn`.
