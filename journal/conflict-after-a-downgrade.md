# An ended name conflict returned after a downgrade and a second upgrade (partly open)

**Found by** a model tester of the core fixes, on real daemons.

**Symptom.** One of two routers with one name was downgraded to 0.2.0, the other was renamed, and the name resolved. After a second upgrade, with a reboot
before it or as part of it, the name gave `NXDOMAIN` while the renamed router was cut off.

**Cause.** Version 0.2.0 neither reads nor removes `name-conflict`. After a reboot, no route in table 127 overrides that file.

**Fix.** The daemon ignores and removes the file if the restart hint has no host name, which shows that 0.2.0 wrote it. The `prerm` scripts of both packages
remove the file from the default state directory, since the restart that follows ends the conflict anyway.

**Cost.** If a package upgrade does not restart the daemon, a later reboot ends a conflict.

**Open.** Version 0.2.0 writes the state file only when its locator changes. If it was installed without a package or uses another state directory, keeps its locator,
and the second upgrade comes with a reboot, the conflict still returns. A restart of the daemon or a path to the renamed router ends it. The state directory and the kernel
are then the same as after a plain reboot, which has to keep the conflict. Storing the change time of the program would detect a reinstallation,
but would also end a true conflict at each upgrade by a reboot.

**Tests.** `test_conflict_from_before_a_downgrade_is_not_restored` and `test_replaced_package_leaves_no_name_conflict`. With real 0.2.0 daemons and no package,
two of two downgrades by a reboot gave the right answer after the fix, and none of two by a restart.
`test_conflict_that_ended_during_a_downgrade_does_not_return_after_a_reboot` is expected to fail. A stopped daemon substitutes for 0.2.0 in it, so a fix that detects a reinstallation has to add that step.
