# A rule that overwrote packet marks withdrew the default routes

**Found by** a model tester of the edge fixes. Version 0.2.0 has the bug too.

**Symptom.** With `meta mark set ct mark` in another firewall, a working gateway withdrew both default routes as `no_forwarding`.

**Cause.** The forwarding probe enters the tunnel through `lo`. The input chain required its mark, which the output and prerouting chains of other programs can replace.

**Fix.** An output chain of priority -1000 checks the mark, and the input chain accepts the tunnel's port at `::1`.

**Cost.** One more base chain for the node's own packets. A local process that sends to UDP port 26903 of the node gets `EPERM`; its packet was dropped silently before.

**Tests.** `test_firewall_that_overwrites_packet_marks_keeps_the_announcements`, `test_local_process_without_the_probe_mark_cannot_send_into_the_tunnel`.
