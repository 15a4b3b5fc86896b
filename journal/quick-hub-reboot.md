# A quick reboot of a hub renumbered its whole network

**Found by** a model tester of the protocol core, with real daemons. Version 0.2.0 has it too.

**Symptom.** A cut vertex rebooted in 0.3 to 3 s, and its neighbors saw no carrier loss. All other routers renumbered in 11 of 14 runs, and in none of 8 after a reboot of 7 s.

**Cause.** A rebooted daemon draws new link-local addresses, so each neighbor kept the dead adjacency for 6 to 10 s, and its part failed only then. The hub returns to a former group
once a neighbor reports its failure, but it waited for that only for 5 s after its first contact. The simulator hid this, because its link-local addresses survive `power_off`.

**Fix.**

- A new daemon with the node ID and MAC address of an adjacency on the same interface causes three probes of that adjacency, which ends unless one is answered. Clones that share a MAC address answer.
- A daemon whose neighbors have listed its former groups returns to a failed one during its first 20 s, which is as long as it counts as a former member. That covers late links, a lost state file, and neighbors with 0.2.0.
- A neighbor also lists the groups for a known node ID with another MAC address, once the former adjacency has ended. That list names no incarnation, since the lost node may be a clone.

Simulated reboots of an inner node, of 0.3 to 7 s, in which another node renumbered. Each row has 300 runs on stars, chains, trees, meshes and segments of up to 30 nodes with default group sizes.
The simulator was patched to change the addresses:

| Case | Before | After |
|---|--:|--:|
| New link-local addresses | 49 | 0 |
| Also a lost state file | 49 | 0 |
| Also all links but one return up to 7 s later | 82 | 0 |
| Also new MAC addresses | 181 | 0 |
| A second reboot within 2 s | 60 | 1 |

**A second reboot** during the replacement of the first daemon's vote cost the quorum, because the committee then had two dead voters of four. [crash-loop-of-a-voter.md](crash-loop-of-a-voter.md) has that fix.

**What remains.** In a group of three, the two survivors' committee shrinks to one voter, and grows again through a committee of two that needs the hub.
A second reboot in those four round trips renumbers the group. `test_second_reboot_of_a_hub_renumbers_no_other_node[three]` is an expected failure.
We have not tried to keep both survivors as voters: such a committee fails with either of them.
With groups of 5 or 8, a part renumbered in 8 of 400 runs, instead of 94, and in 58 of 400 after two reboots, instead of 137. We did not trace each; a [group of two](reboot-in-a-group-of-two.md) that loses its coordinator always renumbers.
No neighbor recognizes a node that loses both its state file and its MAC address.

**Cost.** Three probes for each reboot and neighbor. No message format changes.

**Test.** `tests/daemon/test_daemon_hub_reboot.py`, `PeerTest.RebootEndsTheAdjacencyWithTheFormerAddress` and `PeerTest.ClonesWithOneMacAddressKeepTheirAdjacencies`.
