# A cold start without divisions

All figures are simulated, with the peak profile's CPUs and sectors, unless they say otherwise. "Before" is `d19d5ba`.

## Problem

A network grew from one group by divisions. In one traced start of 2,500 + 1,200 nodes, 79% of the nodes had a locator after 6 s, and the start ended after 29 s.
The rest waited for divisions at level 2, each of which moves hundreds of nodes on saturated hubs. Meanwhile about 100 nodes timed out and founded networks, which had to merge.
At 1,000 nodes, 22 divisions renumbered 431 nodes.

## The limit

| Part | Time | Counted as |
|---|--:|---|
| Handshakes and election | 0.9 s | The start of a daemon at 250 MIPS, and the founder delay of 0.7 s |
| The path from the founder | 0.3 s | About 12 hops, each with three round trips of 8 ms |
| The largest hub | 0.6 s | 184 neighbors at about 1.3 million instructions each and 400 MIPS. That is the measured cost of a leaf, so it is too low for a router |

The last two overlap, so the limit is about **1.5 s** for any of these sizes.

## Options

| Option | Verdict |
|---|---|
| Each hub founds the groups of its leaves | It existed. Few hubs have 32 leaves, and it does nothing for level 2 |
| Subtrees found networks, which merge | Not built. Every node would move once |
| A hub asks for the slots of all its leaves in one request | Not built. It coordinates their groups itself |
| The parent founds a child's group | Not built. It adds a hand-over, and work at the hubs |
| The tree is that of the first arrival of the lowest rank | Not built. It needs no distance, but avoids the hubs, whose handshakes are late |
| **The nodes sum their demand along the cheapest paths to the founder, and a subtree of half a group founds its own** | Kept: `SlotDemand`, `JoinPlanner` |

The report has the total number of groups per level as well as the open ones. Otherwise a subtree of 17 groups would found a level-2 group in a mesh that fits into one.

## Gains

Each row adds to the previous one. One run each, and other changes to routing and to link costs landed between the rows.

| `cold_start_s` | 1,000 nodes | 2,500 + 1,200 | 1,000 at 256 kbit/s, no CPU limit |
|---|--:|--:|--:|
| Before | 6.2 | 28.9 | 25 to 36, in earlier runs |
| The plan | 3.0 | 4.5 | 14.9 |
| No Confirm for a planned group | 2.5 | | 6.6 |

Confirm waited for the slowest link of the whole level-2 group, once for 2.4 s, and all subtrees behind the new group waited with it.

| 2,500 + 1,200, same seed | Before | The plan |
|---|--:|--:|
| Packets per node | 1,454 | 341 |
| Connectivity identities | 95 | 43 |
| Mean stretch in hops | 1.31 | 1.26 |
| Mean; most kernel routes | 7.6; 284 | 5.6; 303 |

Fresh seeds 21 to 23, at `2e479f8`. Old and new ran in turn, and simulated times do not depend on the order.

| | Before | Now | Target |
|---|--:|--:|--:|
| 1,000 nodes, s | 7.5, 5.8, 7.1 | 2.9, 2.3, 2.4 | |
| Their renumberings | 470, 438, 443 | 0, 0, 0 | |
| Their mean stretch in hops | 1.24, 1.17, 1.19 | 1.29, 1.24, 1.24 | |
| 1,000 nodes at 256 kbit/s, s | | 7.0, 6.9, 4.8 | |
| 2,500 + 1,200 nodes, s | | 5.0, 5.2 | 12 |
| 6,000 nodes, s | | 10.5, seed 21 at `69ad4ff` | 15 |
| 300 joins at three hubs among 1,000, p99, s | | 2.1, 2.7, 1.8 | 2 |
| 400 of 1,200 get power back, hubs 10 s later: `internet_recovery_p99_s` | | 6.6, seed 1 | 5 |

The stretch in hops is worse. Link costs follow the rate since the same day, which also lengthens paths in hops, and we have not separated the two.
The last two rows have a twenty-fifth of the profile's flows, and no violation.

101 real daemons started in 1.9 s without a division. With half of them on 0.3.0 it took 1.6 s and one division. These are single runs on a busy host.

## Failures

- With groups of 4, a plan for 157 nodes still had 12 divisions, and 90 identities instead of 46. Such groups have no spare slot for a subtree that does not fit. Plans now need groups of 16.
- Half of the starts of four hubs took 3.2 s instead of 0.9 s. A leaf had echoed its hub's silent interface, and no longer sent the correction. A hub now ignores that echo.
- A hub that planned two level-2 groups in a network that was merging kept its leaves waiting for 12 s, because each new plan restarted their timeout. The campaign kind `slow-cpus` found it, with seed 17.

## What stands in the way

- **A full level-2 group.** 300 joins into 1,000 nodes, or the return of 400 of 1,200, overflow the root. The slots of the failed groups are still leased then. Adding a level, placing the sibling and its Confirm
  took 1.6 s, and the division then moved 25 groups. **The next step** is to serve the joining groups from the new sibling first, and to move the others once the hubs are idle.
- A busy hub's handshake makes a link look slow, so 0 to 4 nodes in a start found a network of their own. Its merge moves up to about 100 nodes.
- Next to an existing network, the tree leads to the lowest rank and not to that network, so only the leaves of hubs are planned.
