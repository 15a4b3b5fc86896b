# Forwarding to stable addresses

## Ingress filter

A VXLAN device without a fixed peer listens on every interface, for IPv4 too. A routing rule cannot precede local
delivery without moving the kernel's own rule, so the daemon installs an nftables table. It also filters forwarding:
otherwise a LAN host could reach a remote tunnel through its router. Without the table the tunnel is not created.

## Idle routes

The kernel reports no last use for an IPv6 route. A dynamic nftables set would, at a cost on every packet. The daemon
instead removes each route after 120 s and keeps the cache entry, so a busy flow passes through it briefly.

## MTU

Path MTU discovery works through the tunnel, for LAN hosts too: a 1,400-byte link gives 1,344. Over a 1,280-byte link
the kernel neither fragments the outer packet nor reports an inner MTU below 1,280, and a TCP transfer delivered
nothing. Clamping every connection's segment size would hide that for TCP only. It remains a documented limit.

## Cold start of many daemons on one host

Creating two devices holds the RTNL lock, which all namespaces share. Seconds until 1,000 daemons settled, in
alternating runs on a host with a load average of 100 to 300. The differences in the last two rows are within the noise.

| When the devices are created | With the layer | With `no-stable-address` |
|---|---|---|
| At the start | 20.6, 28.6 | 12.4, 6.8 |
| At the first locator, unless 16 empty link changes are slow | 32.5, 34.8 | 16.6 |
| At the start, unless one link query is slow | 11.5 | 4.7, 11.3 |
| At the start, unless 16 empty link changes are slow; then after the routes settle (chosen) | 13.4, 8.0 | 20.7, 9.7 |

All rows but the first also set the TUN queue length before the device is up. Afterwards that call waits for an RCU
grace period under the lock, 4.9 ms per daemon.

The first locator was a wrong guess: device creation then competes with the other nodes' locators. With the chosen
rule, about 55% of the daemons had their stable address when the mesh settled, and all had it after 21 and 24 s.
A router of its own has no contention and creates the devices at once.

The probe of 16 link changes was later replaced by the time that the kernel takes to activate the first interface.

## A stall of 207 ms

One run of `growth` had a stall of 207 ms, which looked like one lost packet and a TCP retransmission timeout.

| Test | Result |
|---|---|
| 500 pings per second beside each connection, 4 runs | Download stalls of 79, 145, 305 and 1,073 ms, and no lost ping |
| Simulated flows of 2,000 packets per second between the same locators, 100 seeds each before and after route aggregation | No lost packet |
| The checker's route walks at every change, 400 simulated runs | 9 had an interruption. The four that were traced lasted under 3 ms, and hit a newcomer's first locator in a slot that had just been released |

So the experiment itself produced such stalls. Its HTTP and echo servers were threads of the lab's interpreter, which
also starts the newcomers. As processes of their own, their longest stall in the next 7 undisturbed runs was 80 ms. The original
run left no record, so a lost packet in it cannot be excluded. Each run now counts lost datagrams.

Later, six runs at once had stalls of up to 175 ms, and one pair of LAN hosts lost 125 datagrams. Runs have since reported
overflows of the receiver's socket. The next two runs with loss ended at the same moment in separate meshes, with stalls of 1.3 and
1.4 s. Their worst losses, 326 and 446 datagrams, equaled those overflows, and no router counted a drop: the host had paused the programs.

`ping` was a bad probe: below an interval of 10 ms it busy-waits, and 16 of them overloaded the host. Two runs that
overlapped thousands of other daemons on one kernel stalled for 27 and 59 s. In the second, groups split and merged again without any injected fault.

## Stall in a split repair

With detours, a carrier loss inside a group drops datagrams for about 0.3 s. TCP between LAN hosts resumes within 0.7 s,
but between the routers at the failed link only after 3.1 s. Their `TCPSpuriousRtxHostQueues` counters rise: TCP does not
retransmit a segment that is still queued in its own host. The time matches the 3 s of neighbor discovery on the dead interface.

## Route expiry under load

A transfer at 500 Mbit/s ran across the removal of its route at 120 s. No interval of 100 ms carried less than 70% of that rate,
and the daemon saw 3 packets in the whole run.
