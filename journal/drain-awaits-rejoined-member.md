# A drain waited for a member that had rejoined

**Found by** a model's review of the fixes in [old-locator-removed-early.md](old-locator-removed-early.md).

**Symptom.** A node rebooted and got another slot in its group. If the group moved within 20 s, it kept its old locators until that time had passed, instead of 2.5 s.

**Cause.** The drain waits for the lost members, and the old slot counted as one.

**Fix.** The join request names the previous locator. The coordinator marks that slot until its next renewal, and the drain does not wait for it.
A successor of the coordinator lacks the mark, and waits as before. So does a group whose member has joined another group, or is dead: neither can be told from one that is cut off.

**Regression.** The locator comes from the state file, so an outdated or cloned one marked the slot of another member, and the drain did not wait if that member was cut off.
The request now also names the previous daemon, which a neighbor remembers by its MAC address, and both have to match the slot. A node with 0.2.0 names none, and is awaited.

**Rejected.** The counts that a group reports to its parent take any joiner for a returned node. With those, a joiner would end the wait for a member that is cut off.

**Test.** `CutOffMember.IsNotAwaitedOnceItHasRebootedAndRejoined` (simulated) and `SlotAllocatorTest.AStoredLocatorAloneDoesNotShowThatTheHolderHasRejoined`.
`tests/mesh/test_drain_limits.py` has the dead member as an expected failure. The group gets the same messages from a dead member as from one that is cut off and returns within 20 s.
That one still prefers its old locator, so an earlier drain would make it unreachable.
