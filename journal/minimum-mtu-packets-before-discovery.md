# Packets of 1,225 to 1,280 bytes are lost until a path MTU is known (open)

Found by a model tester of clients. On a path with a later link of MTU 1,280, all 20 buffered first datagrams of 1,200 bytes of
payload were lost, and one round trip of them at each move of the receiver. The sender gets no error. Version 0.2.0 has the bug too.

**Cause.** The daemon fragments only after the kernel has learned the path MTU to a locator from a Packet Too Big error. A new
locator has none, and the error quotes too little of the packet to send it again.

**Why it is open.** Two changes were considered, and neither was tried. Fragmenting all large first packets would add fragments on
ordinary paths, where firewalls and bridges can drop them. Keeping the fragmentation across a move needs a fixed fragment size, which
causes no further errors, so the daemon could not tell when it may end. A fix has to probe the path to each new locator.

**Test.** `test_first_packet_of_the_minimum_mtu_crosses_a_distant_link_with_that_mtu`, expected to fail.
