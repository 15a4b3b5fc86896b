# A connection on the port of an unanswered handshake hangs

**Open.** Found by a model tester of the gateway fixes, with real daemons. Release 0.2.0 has it too.

A LAN host opens IPv4 connections while its gateway's upstream has failed. The home changes its gateway, and returns within 2 min.
Another host that then uses one of those source ports to the same server connects, and hangs: 9 of 20 with the same ports, and 14 of 4,526 with ports that the kernel chose.

## Cause

The home removes its unanswered handshakes at a change, so its translation takes their ports for free. The gateway keeps their entries for 120 s.
A SYN with an earlier sequence number does not reset such an entry, and the gateway drops the segments after the handshake.

No fix was tried. A gateway could remove the unanswered entries of a lease when its client returns.

## Test

`test_port_of_an_unanswered_handshake_works_after_a_return_to_its_gateway[20000]` is expected to fail.
