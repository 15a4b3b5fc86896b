# A state link into a late mount point

**Found by** the model tester of the follow-up fixes. Open; no fix was tried.

If `state` links to a file directly in a mount point that is not mounted yet, the directory exists and the file does not, as at a first start.
The daemon writes a new key beneath the mount. The stored key survives, and `state_error` reports it.

**Test.** `test_state_link_into_a_late_mount_keeps_the_stable_address`, an expected failure.
