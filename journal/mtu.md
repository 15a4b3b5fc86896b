# MTU black holes

**Problem.** With real daemons, a TCP transfer delivered nothing in 10 s to a stable address over a link with MTU 1,280, and over a bridge
that passes 1,400 bytes between interfaces with MTU 1,500. `tests/daemon/test_daemon_mtu.py` has both.

## A path below 1,336 bytes

No IPv6 sender accepts an MTU below 1,280, and the tunnel adds 56 bytes, so the outer packet must be fragmented. VXLAN drops it instead.

| Option | Result |
|---|---|
| Clamp the TCP segment size | Not built: it leaves UDP broken, and slows every path for the sake of a few |
| Route such a destination to the TUN device, and send through a UDP socket, which fragments | Chosen. The receiver's kernel reassembles, so 0.1.0 can receive. It costs daemon CPU, on those paths only |

## A link that delivers less than its MTU

| Option | Result |
|---|---|
| Padded link packets | Not built: 0.1.0 reads at most 1,232 bytes, and its links need the repair too |
| ICMPv6 echo requests, each followed by a small one | Chosen. The small one separates size from loss |
| Lower the interface's MTU | Not built: that is the operator's setting, and it affects every neighbor on a segment. Routes get the MTU instead |

What failed:

- Attempts were first spaced by the pacing rate. An unmeasured link has about 25 kbit/s, so the 20 attempts took 10 s and the transfer timed out.
  An attempt now ends 20 ms after its first reply.
- A transfer to a stable address still timed out in some runs. The router's error reaches only the tunnel, and the kernel tells the sender at its
  next packet, so TCP needed two retransmissions, at 6 and 13 s. The daemon now relays the error at once.
- Probing every adjacency at its start would put 4.7 MB on a segment of 40 nodes (calculated). Shared segments are probed only under user traffic.
- The probes and their replies first counted as user traffic, which is the condition for the next probe. An idle segment of 40 nodes then carried
  1,139 kbit/s, where 0.1.0 had 384. They are now reported to the link layer as control packets.
- The first probe was due 1.5 s after an adjacency began, but the detection of user traffic on a new interface takes up to 3 s. On a full 64 kbit/s
  bridge the search then timed out behind the queue and repeated, which added about 20 kB and cost the flows up to 1.6% of their packets.
  With a round trip over 60 ms, the first probe now waits 5 s. With four real daemons and 12 phases of the link's start, 6 runs had
  such a search and 5 lost packets; now none does.
