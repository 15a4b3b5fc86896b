# A mesh interface that was added with a restart accepted router advertisements

Found by the model tester of links. A device without the key became the default router.

**Cause.** The daemon lowered `accept_ra` only where its own process had raised it.

**Fix.** A restarted daemon lowers it on every mesh and LAN interface without an advertised default route. That alone would undo
an operator's own value, or end an uplink whose router is down. So a daemon that keeps the value 2 records that as
`accept_ra_defrtr = 2`, which the kernel treats like 1.

**Tests.** `test_interface_added_with_a_restart_ignores_advertisements`.

**Follow-up.** The model tester of the edge fixes found that the record is missing with `accept_ra_defrtr = 0` and after an
upgrade. An interface that still has an address of the previous daemon therefore keeps its value too. A wrong value that an
earlier version left on such an interface stays until a reboot.
