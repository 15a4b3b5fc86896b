# A connection was reset while its session route was missing

**Found by** the model tester of clients. 0.2.0 has it too.

**Symptom.** After `ip link set vento-stable down` or a flush of protocol 120, IPv6 TCP connections ended if the session was not with the nearest gateway.

**Cause.** Until the repair, their packets followed the hop-by-hop default route. The other gateway gave them another source, and the server reset them.

**Fix.** During a session, a `blackhole` route precedes the hop-by-hop default route in the main table. It has protocol 118 and no device, so neither fault
removes it. The hop-by-hop route gives up its metric for it, because 0.2.0 adopts a session only with the adjacent one. Transit traffic has table 118.

**Cost.** A client of its nearest gateway also loses its packets until the repair, which takes about 0.1 s.

**Test.** `test_download_survives_the_loss_of_its_session_route`.
