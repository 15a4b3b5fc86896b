# An ended name conflict returned after a downgrade and a second upgrade

**Found by** a model tester of the core fixes, on real daemons.

**Symptom.** One of two routers with one name was downgraded to 0.2.0, the other was renamed, and the name resolved. After a second upgrade, with a reboot
before it or as part of it, the name gave `NXDOMAIN` while the renamed router was cut off.

**Cause.** Version 0.2.0 neither reads nor removes `name-conflict`. After a reboot, no route in table 127 overrides that file.

**Fix.** The daemon ignores and removes the file if the restart hint has no host name, which shows that 0.2.0 wrote it. That version writes the hint only if
its locator or group differs, so during a conflict the hint has the group in a field that 0.2.0 does not know. It then writes 0.5 s after it has a slot.
The `prerm` scripts of both packages also remove the file from the default state directory, since the restart that follows ends the conflict anyway.

**Cost.** A write of the hint when a conflict starts or ends. A router that is downgraded by a reboot during a conflict does not prefer its former group.
If a package upgrade does not restart the daemon, a later reboot ends a conflict.

**Limit.** The conflict is kept, as in a plain reboot, if 0.2.0 ends before it has a slot, or if a crash preceded the write of that hint.

**Rejected.** The change time of the program would detect a reinstallation, but not a second copy of the program, and would end a true conflict at each upgrade by a reboot.

**Tests.** `test_conflict_from_before_a_downgrade_is_not_restored`, `test_replaced_package_leaves_no_name_conflict`, and
`test_conflict_that_ended_during_a_downgrade_does_not_return_after_a_reboot`, which applies the write rule of 0.2.0 to the state file.
With real 0.2.0 daemons that kept their locator, 12 of 12 downgrades by a restart gave the right answer, and none of 6 without the moved field.
