# Instructions per forwarded packet

## Problem

A packet passed about 60 nftables rules in over 20 base chains at a home. The figures are thousands of kernel instructions per UDP packet, as the mean of both directions, counted
in emulated MIPS guests (Debian's Linux 6.1). Plain forwarding took 9.0 to 9.8 in the same runs, and 12.5 to 13.7 with connection tracking. The guests ran on a busy host.

| Role | 0.3.0 | Step 1 | Steps 1 to 3 | Target |
|---|---|--:|---|--:|
| Home, IPv6 | 50.2, 50.8, 49.7 | 39.0 | 37.7, 37.1, 37.0 | 26 |
| Home, IPv4 | 48.2, 47.6, 47.8 | 35.5 | 34.6, 34.0, 34.4 | 26 |
| Gateway, IPv6 | 44.4, 45.5, 45.7 | 33.2 | 34.8, 35.2, 33.7 | 26 |
| Gateway, IPv4 | 43.5, 43.7, 43.5 | 31.5 | 32.1, 31.8, 32.5 | 26 |
| Relay with another interface | 21.4, 21.8, 22.4 | 17.9 | 17.6, 17.0, 15.9 | 11 |
| Gateway as a relay | 26.8, 27.0, 26.7 | 18.4 | 18.1, 19.1, 18.1 |  |
| Relay with only mesh interfaces | Not run | | 13.0 (IPv4 inside: 12.8) | 11 |

**Every target is missed.** In one run of steps 1 to 3, the first case, between locators, got 446 of 3,200 replies while twelve test processes ran beside the guests. That did not recur, and has no known cause.

## Steps

1. One base chain per hook and table, with the frequent packets first. The later packets of a client's connection repeat only the checks that depend on the policy. The same step added the check of the neighbor and the limit on resolutions.
2. A node that only closes its other networks has no prerouting or postrouting chain. That is the relay's gain over step 1. The mark of a connection's origin moved to the forward and input chains for it, and gateways gained nothing or lost.
3. The routes of a node with a LAN have a preferred source. The kernel had searched all addresses for each outer packet, which took 3.1 in the mean. A move now rewrites that node's routes.

## What stands in the way

A base chain with one rule costs about 0.9, and a lookup in a set of interface names about 0.7, since MIPS compares and copies them byte by byte.

| Part of a home's 36 for IPv6 (estimated from the profile) | Cost |
|---|--:|
| Forwarding, connection tracking, the tunnel and the routing rules | 22 |
| `inet vento` and `inet vento_edge` | 9 |
| `inet vento_guard`, which has to be active before a flush | 3 |
| `inet vento_pins` | 2 |

So 26 leaves room for four chains of one rule. It needs a flow table, which the test kernel lacks, or giving up the guard table and the rules that replace an absent firewall.
On a relay with only mesh interfaces, the one remaining rule takes about 2.5, and the transit rules most of the rest. Interface indexes instead of names would save a part of that, but a saved ruleset would no longer load at boot.
