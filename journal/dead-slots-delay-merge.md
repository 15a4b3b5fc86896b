# Dead nodes' slots kept two networks apart

**Found by** the independent check, in 24 of 1,008 simulated schedules with at least as many nodes as locators.

**Symptom.** Two connected networks kept their IDs for over 120 s, although the running nodes would have fitted into one.

**Cause.** The slots of the dead nodes were still leased, and the address space had no others.

**Forced by the other promises.** Take a full network, one dead node of it, and a smaller network that has an adjacency with it. Until the dead node's lease ends, every running daemon
gets the same messages as if that node were only cut off, with its locator in its kernel. In that run:

1. Uniqueness forbids granting its slot, and the network has no other.
2. The remaining nodes have the quorum and outnumber the missing one, so they keep their prefix. A merge into a new network ID would change it.
3. Of two networks the smaller moves, so they cannot enter the other either.

No merge is therefore allowed in that run, and a daemon cannot act differently in the first. The networks route to each other meanwhile, and merge once the slot has expired.

**Rebooted nodes.** Their old slots stay leased too, because an empty kernel proves nothing about the one that had the locator. A rebooted node that is refused
[founds a network](refused-after-a-restart.md), which merges once a slot is free.

**Test.** `tests/daemon/test_daemon_slot_reuse.py` checks the routes and the later merge. Its assertion of a merge before the expiry is expected to fail.
