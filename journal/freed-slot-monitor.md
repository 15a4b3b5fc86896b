# Detecting a slot that is freed in use

Two duplicate-address faults passed 10,000 campaign seeds. The checker sees a duplicate only if the freed slot is
reused while the old locator is installed, and positions are granted in rotation, which makes that rare. An aimed fault
was also one outage of one node, whereas both known scenarios restart a node during a move that overlapping pauses prolong.

The coordinator now logs `slot_freed` after the commit, and `SlotMonitor` compares it with the recorded locators.
Reading the model kernels directly would race with `--threads`, and they drop the group IDs of inherited locators.

Simulated, on the core of 38dc10c: the monitor fires on both `duplicate-*` scenarios, at 28.2 s and 77.7 s. Seeds 1 to 150 of
each of the new kinds `move-timeouts` and `move-restarts` found neither fault, and three violations of other promises.
