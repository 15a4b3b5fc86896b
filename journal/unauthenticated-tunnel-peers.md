# Datagrams without the key kept a router off another tunnel

**Found by** the model tester of links. One-byte datagrams from 4,200 link-local addresses on one VXLAN link kept a router with the key
off another VXLAN link for as long as they continued.

**Cause.** `TunnelGuard` gave each source one of its 4,096 entries before any authentication. A forged source could also replace the
packet that the guard holds for a real peer.

**Fix.** The guard asks the link layer whether a packet is authentic, and keeps no state for any other. The link layer counts and drops
it. The other table that an unauthenticated source can enter, the 64 rejected peers, is only a report.

**Cost.** Link packets on tunnels are authenticated twice.

**Test.** `test_unauthenticated_sources_do_not_block_a_tunnel_peer`.
