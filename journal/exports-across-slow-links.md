# The exports of a valley without an owner

A design. **Nothing here is built or measured,** except the problem.

## Problem

In a simulated power loss of `three-valleys` with 6,000 nodes, a valley's level-3 group lost its quorum, and so did many level-1 groups in it. Their members exported about 500 locators into the root's scope,
across both bridges of 256 kbit/s, and those routes changed for 35 s. One bridge had 15 kB queued without any flow. The far side had 473 of the locators, and lacked 24 of 37 networks.
Every Notify wave followed that queue, so all 28 repairs of blocks took their full 15 s, and 280 nodes founded networks meanwhile.

Three rules combine:

1. An export goes above the highest group that its node does not own. One lost quorum at level 3 thus sends each export of level 1 through the mesh.
2. A wave follows all pending routes on each link, although Notify needs one /80.
3. `RouteScope::take_dirty_destination` sends the highest kind first, so exports precede networks and children in a scope. The permits of those exports precede all routes.

## Options

| Option | Gain | Cost or risk |
|---|---|---|
| A. Send exports last, and let no wave wait for them on a slow link, as with shortcuts | Notify takes one round trip of the bridge. About 20 lines | The bridge stays full of exports, and their permits need the same order. A Confirm must still wait for those inside its prefix. A wave may complete while an exported mover is unreachable from beyond the bridge |
| B. Notify waits only for its own /80 | The same for Notify alone | The block moves that follow wait as before |
| C. A router sends no export over a link if the neighbor forwards the enclosing prefix to it anyway | No export crosses a bridge whose far side has no other way in. It is what a leaf's `ExportFilter` does | The receiver has to decide: it needs an export unless its route to the enclosing prefix uses that link. With two bridges, the nodes that use one need the exports that only the other reaches, so each border must know what the other lacks |
| D. A part exports a group's prefix if it has most of its children, and the other parts export only theirs | About 500 locators become some dozens of prefixes | It is ownership without a quorum. Two parts can both claim it, so they need a tie-break through the enclosing scope, and a part that loses drops packets until its exports arrive |
| E. A connected part of a group without an owner elects a *provisional owner* by the same tie-break, at every level | The exports of level 1 stay in level 2 again, and only the true minorities export. It removes rule 1's amplification | The same race as D, once per level. It needs the exhaustive test of `export_rule_test.cpp`, and `models/routing.pml` is unaffected |
| F. Limit the exports on a slow link | Bounded at once | It breaks reachability over any physical path |

## Proposal

First A, since it only reorders, and shows how much of the 15 s was the queue. Then E, which removes the flood and the CPU time of [table-updates.md](table-updates.md) too.

For E, each member of a part without a quorum originates the prefix at the fallback cost, as today, with the part's number of reachable children and its lowest incarnation in the route. Members outside select by those two before the cost.
A part that sees no better claim in the enclosing scope for 150 ms acts as the owner for routing, and stops exporting. One that sees a better claim exports at once. Leases still need the quorum, so a wrong decision costs only route updates.
Routers with 0.3.0 select by cost alone, so their presence must suspend the rule, as it does shortcuts.

Judge each by the time until the last block has switched, the bytes on the bridges, and the undelivered packets.
