# The log omits a membership after the kernel has expired its locator

**Found by** `test_case_with_real_daemons[aimed-at-mover]`, in one of four runs of the test suite.

**Symptom.** "A group was disconnected without a fault when node 17 left it."

**Cause,** from the record. With a lease of 20 s and a paused daemon elsewhere, a group's drain lasted until its old lease ended. The kernel's lifetimes are whole seconds,
so it removed the old locators of nodes 17 and 3 at 49.58 and 49.61 s. Their daemons logged identities in those groups at 50.55 s, when the lease ended for them.
In between they were members, but the record showed neither a locator nor an identity, and node 17 was node 3's only path. The core derives its routes from its memberships, so it had not removed any.

**Fix.** From 2 s before a locator's deadline, the log lists its groups as an identity, as it does until a new locator is active. The checker is unchanged.

A model's review found that the first version also logged the end of every other identity up to 2 s late, which could have hidden a split. It now adds only those groups.

**Test.** `test_groups_of_a_locator_are_logged_as_an_identity_before_the_kernel_expires_it` failed 8 of 8 times without the fix, and passed 8 of 8 times with it.
