# A stalled kernel kept a locator past the reuse margin

**Found by** the independent check, on a host that was deleting thousands of namespaces.

**Symptom.** Locators expired up to 62 s late; the margin is 30 s. No duplicate resulted. Daemons also killed themselves after 15 s in an address change.

**Cause.** The kernel expires and removes addresses under the RTNL lock, which was blocked.

**No fix is possible.** The coordinator cannot tell a node without power from one that is cut off and whose kernel is stalled. If it reuses the slot after any finite time, a longer stall
leaves the locator in two kernels. If it never does, every dead node uses up a slot for good. The stalled node cannot help: its daemon may be dead, and a removal needs the same lock.
A larger margin only moves the bound, and keeps the slots of dead nodes for longer. Positions are granted in rotation, so a duplicate also needs enough joins to reach that position.

The daemon's exit is part of the same bound. A lifetime is relative, so a write that is delayed after the clock was read would extend it. Ending the process prevents the write unless it is already
inside the kernel. The service manager restarts the daemon, which keeps its locator.

**Test.** `test_late_expiry_causes_no_duplicate` in `tests/daemon/test_daemon_slot_reuse.py` is expected to fail. It stands in for the stall by extending a lifetime.
