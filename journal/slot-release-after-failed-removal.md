# A slow removal of a locator leaked its slot

**Found by** the **simulated** `failed-removals` campaign, seeds 55000008 and 30100695.

**Symptom.** 38 nodes in an address space of 64 locators still had two networks 120 s after the last event. Joins were refused for lack of slots.

**Cause.** A holder gave up a release after 4 s, a limit that is meant for absent members. If a kernel took longer to remove the locator, the slot stayed leased
for the whole lease, and so did the slot of a group that had moved.

**Fix.** A node, or a level-1 group that has a route to all its nodes, keeps trying until its lease ends or it needs the binding for another move. The conditions of a release are unchanged.
The two scenarios failed in 26 and 4 of 40 redrawn runs, and now in 1 and 0. A group above level 1 still gives up after 4 s, because it cannot tell a slow kernel from an absent node.

**Cost.** The holder stays a member of its former parent for that long.

**Test.** `LeaseKeeperTest.ReleasesTheSlotAfterALateConfirmationOfAReachableMember`.
