# Tunnels that cross the mesh

A tunnel between two mesh addresses that matched the interface glob became the shortest path between them, and then carried its own packets.
A firewall mark on link packets stopped that only for kernel tunnels that copy the mark.

| Option | Result |
|---|---|
| Read the endpoints | Needs code for each protocol. A user-space tunnel with an unconnected socket shows none, and WireGuard's roam |
| Give every tunnel the cost of a marginal link | Also disables the shortcuts across the Internet, which are the usual purpose of a tunnel |
| Notice the loop, and damp the link | Loses packets first |
| Block the router's own packets to the mesh during a probe | Loses user packets |
| Count those packets by size during a probe | Chosen. An unchanged counter proves that the probe took another path |

Each attempt uses the next of four sizes. Full segments and bare acknowledgments are in no bucket.
One check per adjacency was not enough. When the tunnel's own path failed, suspicion moved the routes off it, it recovered, and
the routes returned every 2 s, without an end of the adjacency. A suspect peer is therefore checked again.
The mark stays, because it ends an adjacency without any loop.

The test kernel has no WireGuard. The tests use a user-space tunnel that pads and scrambles its packets, as a TUN device and as a bridged TAP device.
