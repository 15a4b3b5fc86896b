# Packets of 1,225 to 1,280 bytes are lost until a path MTU is known (partly open)

Found by a model tester of clients. On a path with a later link of MTU 1,280, all 20 buffered first datagrams of 1,200 bytes of
payload were lost, and one round trip of them at each move of the receiver. The sender gets no error. Version 0.2.0 has the bug too.

**Cause.** The daemon fragments only after the kernel has learned the path MTU to a locator from a Packet Too Big error. A new
locator has none, and the error quotes too little of the packet to send it again.

**Fix.** The fragmenter keeps its last 256 large packets for 3 s, and repeats each one that an error quotes. Buffered packets of those
sizes leave through it. A fragmented route stays so for 30 s after its locator changes; its next update then asks the kernel again.
`IPV6_MTU` on the socket had [failed earlier](forgotten-path-mtu.md).

**Cost.** Up to 380 KB for the copies. A repeated packet arrives one error's round trip later, and others can overtake it. After a move
from such a path to an ordinary one, packets of over 1,224 bytes need the daemon for 30 s or more, at most 120 s.

**Still open.** The daemon has no copy of a packet that the kernel encapsulates. Such packets are lost for one round trip if a route exists
before the first large packet, or if an ordinary path changes to a small one. Passing all large packets through the daemon until a probe
has confirmed the path would make ordinary paths depend on the daemon, and was not tried.

**Tests.** In `test_minimum_mtu_packets.py`, both cases with an MTU of 1,280 received 0 of 20 packets without the fix.
`test_first_packet_of_the_minimum_mtu_crosses_a_distant_link_with_that_mtu` shows the open part, and is expected to fail.
