# A change of the gateway sent segments to the wrong one on a path with a small MTU

Found by a model tester of the session fixes. A home alternated between two gateways, and the path to one had an MTU of 1,280.
In 3 of 3 runs, a busy IPv6 connection was reset within 11 changes. With two such paths, each change misrouted up to 200 segments.

**Cause.** A packet loses the mark of its slot in the lookup device, and the daemon sent it by the route that it had when it read the
packet. After a change, the former gateway's queued segments thus went to the new one if that session was fragmented too, which it
always was once it inherited the fragmentation. The table for small packets also named the previous gateway until after the new
session had lost the route of its slot.

**Fix.** A change of the gateway first removes the default route from the fragmenter and from the table for small packets, so only a
move of the same gateway inherits the fragmentation. Once the new routes are installed, the daemon drops the TCP segments for the
default route that are still queued. The tester's script then counted no misrouted segment, with one small path or two.

**Tests.** `test_session_on_an_ordinary_path_inherits_no_fragmentation_from_the_former_gateway` and
`test_failover_between_fragmented_sessions_sends_no_segment_to_the_other_gateway`.

**Cost.** TCP repeats the segments of some milliseconds at such a change. Packets of 1,225 to 1,280 bytes can be lost for one round
trip while the kernel discovers the path MTU to the new gateway.
