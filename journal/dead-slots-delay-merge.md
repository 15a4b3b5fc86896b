# Dead nodes' slots kept two networks apart

**Found by** the independent check, in 24 of 1,008 simulated schedules with at least as many nodes as locators.

**Symptom.** Two connected networks kept their IDs for over 120 s, although the running nodes would have fitted into one.

**Cause.** The slots of the dead nodes were still leased, and the address space had no others.

**Not fixed.** Those slots cannot be reused sooner: a node that seems dead may be cut off, with its locator in its kernel. The networks route to each other meanwhile, and merge once the
slots have expired. The only earlier merge is into a new network ID, which renumbers every node of the larger network and ends its connections to locators, to gain no reachability.

**Test.** `tests/daemon/test_daemon_slot_reuse.py` checks the routes and the later merge. Its assertion of a merge before the expiry is expected to fail.
