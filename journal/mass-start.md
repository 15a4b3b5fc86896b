# Starting thousands of daemons at once

## Problem

The simulator started 3,700 nodes in about 1 s, but real daemons on one host collapsed: about 3,300 networks were
founded, and 92% of all route writes were foreign prefixes. The simulator starts every node within 50 ms. A real
host needs seconds, because all namespaces share one rtnetlink lock, and hubs are the slowest. Every small island
that was up before its hub founded a network, every network became a route on every node, and that load delayed
the merges that would have removed them.

## Changes

A network of fewer than 32 nodes is announced after 1 s and only within a hop limit; a single node is not announced.
This was not measured alone.

Two more changes were measured in turn on the same three 8-core machines, with 1,000 real daemons:

| Build | Cold start, s | Networks founded |
|---|---|---|
| Before | 16.4 (with a violation), 11.4, 15.9 | 25, 1, 16 |
| Stay silent until the first locator is active | 12.3, 12.2, 12.6 | 2, 1, 2 |
| Also wait while an interface within 3 hops has no neighbor | 13.0, 11.2, 10.9 | 1, 1, 1 |

The first was a correctness fix, and I expected it to slow the wavefront: the kernel activates an address from a
work queue, up to 300 ms late under load. It made no run worse than the worst before it.

## Wrong turns

- The checker reported disconnected groups during real cold starts. I first changed the checker to count a logged
  locator as membership. An independent review showed that this hid a real bad retirement, so it was reverted. The
  cause was in the daemon: it logged the end of an identity before the kernel had the locator that replaced it.
- The slow-link test used the smoothed round-trip time, which includes scheduling delay, so an overloaded host
  looked like a mesh of slow links. It now uses the minimum.
- Coalescing ran 15 s after the last change, and renumbered a freshly merged block across the bridge. It now waits
  10 minutes and never crosses a slow link.

## Second round: 3,700 daemons on 32 cores

Other work used about half of the cores during all these runs, and each was made once.

| Finding | Change | Result |
|---|---|---|
| 75 core-seconds went to one read of `/proc/sys/net`: the lookup takes a global lock once per namespace | Ask with `RTM_GETNETCONF` | First locator after 11 s instead of 31 s, together with [aggregated routes](route-aggregation.md) |
| The probe for a contended RTNL lock passed, because a spinning waiter takes the lock ahead of sleeping ones. Tunnel devices then held it for half of the start-up | A threshold per call | Worse: 1,601 networks |
| | Delay the devices by a multiple of the time that the first interface took | Kept |
| A hub that was silent until its locator was active lost all its 54 neighbors | Only the waves that confirm a locator wait | Kept |
| Leaves founded networks before their hub had its interfaces | Keep a founder a candidate until its locator is active | Worse: 806 networks. The kernel's work queue is not first in, first out across daemons |
| | Wait 100 times the delay of the first interface, up to 10 s | 31 networks in the first 15 s, instead of 200 to 400 |

680 + 320 daemons then started in 2.5 s instead of 5.1 s. 3,700 still did not settle on the shared host: once the cores are
saturated, holders of the RTNL lock are preempted, the kernel activates about 200 addresses a second, and moves time out.

I broke activation once while saving work. The daemon asked the kernel whether a locator was local only after a notification.
The kernel sends that notification just before the route is visible, so some moves waited for 15 s, and 1,200 daemons on
8 cores took 18 s to over 30 s. The notification itself now counts as the activation.

Delaying acknowledgments by 90 ms on links without loss cut simulated packets per message by 10-25%. Real cold starts of
1,200 daemons on 8 cores took 9.7, 14.4 and 12.7 s with it, and 11.7, 10.4 and 20.3 s without. That shows no gain, so it was dropped.

## Not built

A planned partition of the boot tree would avoid the roughly 0.5 moves per join that division costs. It needs a
stable tree, which a staggered start does not give. The cold start is bound by kernel time (about 60 ms of system
time per daemon against 28 ms in user space, lab included), so fewer route writes are the next gain.
