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

## Not built

A planned partition of the boot tree would avoid the roughly 0.5 moves per join that division costs. It needs a
stable tree, which a staggered start does not give. The cold start is bound by kernel time (about 60 ms of system
time per daemon against 28 ms in user space, lab included), so fewer route writes are the next gain.
