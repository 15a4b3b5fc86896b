# One stopped transmit queue ended all adjacencies

**Found by** the model tester of field conditions. A radio kept its carrier but stopped draining a queue of 10,240 packets. After a minute
the router had no neighbor on any interface, and `doctor` blamed a firewall.

**Cause.** The kernel charges a queued packet to the socket that sent it. Hellos and challenges for the radio filled the send buffer
of the one link socket, which then refused every packet. The directory, session and fragmenter sockets are shared in the same way. The
fragmenter's failed after a few hundred packets, in a test with real daemons.

**Fix.** `DatagramSocket` replaces a socket whose send buffer is full, under the same descriptor number. Each interface's queue
limit bounds the memory. `doctor` reports a firewall only for `EPERM`, and names any other send error.

**Alternatives.** A socket per interface needs `SO_REUSEPORT`, which ends the exclusive bind that keeps a second daemon out, and does not
help sockets that leave the interface to a route. A larger buffer is capped in a user namespace.

**Cost.** A replacement loses the datagrams that the socket has received and the daemon has not read.

**Tests.** `test_stopped_transmit_queue_does_not_block_other_interfaces`, `test_stopped_transmit_queue_does_not_block_other_fragmented_flows`
and `test_doctor_names_the_cause_of_a_send_error`.
