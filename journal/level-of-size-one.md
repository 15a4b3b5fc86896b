# A level of size 1 hid the levels above it

**Found by** the model testers of addressing, of routing and of the directory.

**Symptom.** With `group-sizes = 4,1,8`, only four nodes got a locator, and the others reported an exhausted address space.

**Cause.** A size of 1 at the next level was taken for the top of the hierarchy.

**Fix.** The core skips such levels, so `4,1,8` works as `4,8`. Rejecting the setting would have stopped daemons that start today.

**Test.** `Hierarchy.GrowsPastALevelOfSizeOne`.
