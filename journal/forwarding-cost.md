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

**Every target is missed.**

## Steps

1. One base chain per hook and table, with the frequent packets first. The later packets of a client's connection repeat only the checks that depend on the policy. The same step added the check of the neighbor and the limit on resolutions.
2. A node that only closes its other networks has no prerouting or postrouting chain. That is the relay's gain over step 1. The mark of a connection's origin moved to the forward and input chains for it, and gateways gained nothing or lost.
3. The routes of a node with a LAN have a preferred source. The kernel had searched all addresses for each outer packet, which took 3.1 in the mean. A move now rewrites that node's routes.
4. A connection's gateway is [recorded at its first packet](udp-pins.md), so a home without a former gateway has two chains fewer. The two ports of the tunnel and the directory are one mask instead of a range.

| Three alternating runs | Steps 1 to 3 | With step 4 |
|---|---|---|
| Home, IPv6 | 37.3, 36.7, 36.2 | 34.8, 34.3, 35.3 |
| Home, IPv4 | 33.1, 34.0, 33.7 | 31.6, 31.9, 32.8 |
| Gateway, IPv6 | 33.8, 34.0, 33.4 | 34.1, 33.4, 33.5 |
| Gateway, IPv4 | 31.0, 30.9, 30.7 | 30.0, 31.1, 31.4 |
| Relay with only mesh interfaces, IPv6 inside | 14.3, 13.4, 13.2 | 13.7, 12.4, 12.2 |

Only the home's gain exceeds the noise, which is about 0.7: the number of interrupts per packet varies. The mask alone saves about 0.05 in the profile of `nf_tables` and `memcmp`.

## The run that lost its packets

One run of steps 1 to 3 got 446 of 3,200 replies. Its guests had counted more packets than they had executed instructions for: 30%, 49% and 80% of the driver's usual cost at the home, the relay and the
gateway, which is the order in which the script stops their counters. So the packets were still queued outside the first guest when the sender finished, and were not dropped by a rule.

Stopping that emulator with SIGSTOP from 0.56 s into the 4 s gave the same picture, with no daemon running: 448 replies, and 19%, 27% and 48%. The first guest, or the process that feeds it, had thus stalled for
about 3.4 s. Twelve test processes ran beside it; what stalled it was not recorded.

## What stands in the way

These are single runs on the same guests, with the daemons killed and their routes in place.

| Home or gateway, IPv6 | Home | Gateway |
|---|--:|--:|
| The tunnel, connection tracking, masquerading and three chains of one rule; no routing rule (six runs) | 21.9 to 23.3 | 22.4 to 23.3 |
| Steps 1 to 3 without the guard table | 34.0 | 31.8 |
| Steps 1 to 3 | 35.8 | 33.4 |

A firewall that checks nothing thus takes 22 of the 26. A further chain costs about 0.7 with its first rules, and a packet of a home passes ten on average instead of those three. Each exists for a promise: authenticated
neighbors, the edge, a `flush ruleset` with a daemon, and one without.

| Relay, without routing rules | Total | Of that in `nf_tables` and `memcmp` |
|---|--:|--:|
| No table | 10.0 | 0.26 |
| A lookup of four bytes of the MAC address, and no check of the interface | 10.7 | 0.71 |
| Interface index and MAC address | 11.9 | 1.05 |
| Interface name and MAC address, in a set of a fixed size | 11.4 | 1.18 |
| The same in a growing set, as the daemon has it | 12.7 | 1.28 |

The totals have the noise of 0.7, and the last column has none. Only the first lookup is clearly below 11, and it admits a host on any link that copies the address of a neighbor on another one.

| Rejected by reasoning | Why |
|---|---|
| A flow table | It skips the checks that end a flow when its route or the policy changes, and the test kernel lacks it |
| A BPF program that forwards at the ingress of a mesh interface | It could reach the relay's target, but bypasses the operator's own firewall, and needs further modules and a capability |

## Why fewer rules cannot reach the target

One further run gave 34.7 (home) and 34.0 (gateway) for IPv6, 31.7 and 30.2 for IPv4, and 16.0 for a relay with another interface. Of the home's 34.7, `nf_tables` has 8.6, and the functions that mostly it calls
(`memcmp`, `strncpy`, `ipv6_find_hdr`, `nft_ct`, `nf_hook_slow` and a part of `__bzero`) about 3.9. The other 22 agree with the floor above. Counted from the ruleset, a packet passes about 9 base chains and 39 rules,
as the mean of both directions; the outer packet of the tunnel accounts for 4 of those chains. At about 0.45 for an empty chain, the chains alone use up the target.

By the same count, a shortcut for the tunnel's packets before each lookup in a set of interface names, and an earlier exit for established connections, would save about 1.5, or twice the noise. They were not built.
Linux 6.9 can keep an owned table after its owner's exit, which would replace the guard table and save its 1.8. Debian 12 and OpenWrt 24.10 have older kernels.

## One data path

A home's first IPv6 packets still follow the hop-by-hop route. Offers have the gateway's locator, so a home could install the tunnel route before its first packet, and the firewall needs no change for that.
It was not built: the hop-by-hop path must stay for fixed prefixes, gateways without a stable address, and 0.3.0, so no path would go.
