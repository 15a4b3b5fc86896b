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
