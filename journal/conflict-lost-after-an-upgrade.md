# A power loss just after an upgrade ended a true name conflict

**Found by** a model tester of the edge fixes, on real daemons.

**Symptom.** A router was upgraded from 0.2.0, stored a conflict, and lost power 0.3 s later. The shared name resolved while the other router stayed off.

**Cause.** The daemon ignores `name-conflict` beside a restart hint without a host name. The hint got its name only 500 ms after the node had a locator, so the two files were written in the wrong order.

**Fix.** Before it stores its first conflict, a daemon that started with such a hint adds the name to the hint and writes the state file.

**Cost.** One more write of the state file, in an upgrade with a conflict.

**Test.** `test_power_loss_just_after_an_upgrade_keeps_a_conflict` fails without the fix.
