# How the daemon drives the kernel

**Problem.** A link must be usable as soon as it has carrier, foreign changes must heal, and thousands of daemons must share
one kernel, in which the rtnetlink lock and the list of subscribers span all network namespaces. Unless a figure or test is
named, the alternatives were rejected by reasoning and not measured.

| Decision | Rejected alternative | Reason |
|---|---|---|
| Random link-local address with a fixed prefix, taken over from the kernel at restart | The kernel's address | Tentative for 1 to 2 s, and equal on nodes that share a MAC address |
| | One derived from the node key | Equal on clones, and different after a wiped disk, which breaks the neighbors' routes |
| Hop limit as a route metric | `hop_limit` per interface | 600 more writes on a hub, and it changes other traffic |
| Forwarding is read before it is written | An unconditional write | The write retries in a loop until it gets the rtnetlink lock |
| Busy interfaces from `/proc/net/dev` | `RTM_GETSTATS` | The dump takes the rtnetlink lock |
| One subscription, with a BPF filter on the daemon's own port ID | Filtering in user space | Each route write would wake the daemon, and a large batch would overrun its own socket |
| One repair path: dump everything and correct the differences | A repair per notification | ENOBUFS needs the dump anyway |
| Multicast memberships on extra unbound sockets | All on the UDP socket | `optmem_max` was 20 KiB on older kernels, a few hundred memberships |
| Rules send transit traffic to the learned default route | Only a high metric | A gateway with a dead upstream keeps its own default route and would drop the traffic that passes it on the way to the next gateway. `test_daemon_gateways.py` has this topology |

**An address without duplicate address detection is still asynchronous.** The kernel adds its local route from a work queue.
An interface therefore becomes usable on the kernel's notification and not on the netlink reply, and a move waits for the
notification of its locator's local route. That queue is shared by the whole host: when 1,000 daemons with
2,640 interfaces started within 0.57 s on a busy host, half of the interfaces were usable after 0.85 s and the last after 1.20 s.

**A failed locator removal silences the node.** Holding back only the packets of the same poll is not enough, because the link
layer retransmits them. No packet leaves until a retry has removed the address.

**A wrong guess about the state file.** To save one flash write, a new node key first waited for the first restart hint. A test
killed a daemon 1 s after its first start, and it came back with another node ID. The key is now written at once.

**Gateway failover** after a silent upstream failure took 3.09, 3.09 and 3.11 s in a chain of three nodes. The health check's
timeout accounts for 3 s of that.

**3,700 daemons that start at once on one host did not settle.** Start-up is bound by the rtnetlink lock, and nodes whose neighbors
are late found their own networks. One run of each, on a busy host, with the tunnel devices created at start. The protocol core also
changed before the last run.

| Change, cumulative | Median time until an interface is usable, s | Networks founded |
|---|--:|--:|
| None | 38.6 | 3,646 |
| Two fewer netlink calls; the core starts with the first usable interface | 34.1 | 2,253 |
| The TUN queue length is set before the device is up (4.9 ms to 0.2 ms per daemon) | 25.7 | 2,403 |

## A neighbor entry has to outlast its routes

With exports, the `split` case of `bench/run-stable` lost only 14 to 26 datagrams, and TCP between LAN hosts stalled for 0.2 s. TCP between the
two routers still stalled for 2.9 to 3.1 s, in all four runs. No flow of the lab shows that, since they are UDP.

The daemon removed the permanent entry with the adjacency, a few milliseconds before it replaced the routes. Packets in between waited in the
queue of a neighbor discovery, which fails after 3 s, and TCP does not retransmit a segment that is still queued in its own host.
We inferred that from the duration, and confirmed it by keeping the entry. It now stays for 6 s, and the longest stall of the same four seeds is 0.25 s.
