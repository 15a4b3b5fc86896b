# A restarted node was refused for the slot of its previous daemon

**Found by** a model tester of the core, as a lead: in a nearly full address space, a crash after a move left a node without a locator for over 60 s.

**Symptom.** The node showed `refused: the address space is exhausted` until a lease had ended, which takes 333 s by default. In the simulator, 11 of 600 crashes around a move ended that way.

**Cause.** Some slots of a previous daemon cannot be reclaimed: that of a group of one, whose slot table ends with a crash; one whose grant was in flight; and any after a reboot.
Uniqueness [keeps them leased](dead-slots-delay-merge.md). If that was the last slot, the join was refused, and a refusal stopped the join timeout. A root above level 1 closes for such a slot after 20 s, but no other group does.

**Fix.** The join timeout also runs for a refused node whose kernel or state file had a locator. It founds a network, which the mesh routes, and which merges once a slot is free. A newcomer is refused as before.
The backoff after a refusal delayed the node's entry into its own group, which closed meanwhile, so that entry now ends the backoff. None of the 600 crashes leaves a node without a locator.

The longest outage with four real daemons and a lease of 40 s, in one run each:

| Group sizes | Fault | Before | After |
|---|---|--:|--:|
| 4 | Reboot | 67.5 s | 5.7 s |
| 2,2 | Reboot | 24.1 s | 10.1 s |
| 1,2,2 | Crash | 19.6 s | 5.9 s |
| 1,4 | Crash | 19.7 s | 1.9 s |

**Cost.** The node renumbers once more, in the merge. Newcomers next to it can join its network. No slot is granted or freed differently, and no message changes.

**Test.** `Restart.NodeWhosePreviousDaemonHasTheLastSlotFoundsANetworkUntilItExpires`.
