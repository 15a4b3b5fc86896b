# Stretch at 6,000 nodes

Mean stretch is 1.4 to 1.7 at 6,000 nodes, against a target of 1.25. [scaling-and-ageing.md](scaling-and-ageing.md) located it in
level 2: a packet enters a group at its nearest member and may not leave it again. Everything here is **simulated**.

## Options

The hierarchy is that of `vento-sim age --days 17 --dump` at `38dc10c`, seed 1, two days after a split and its merge. It has 153 level-1 and
11 level-2 groups. A static model walked 2,000 pairs through it by hop count. The checker measured 1.40 on another sample.

| Option | Stretch | Routes per node | Renumbering |
|---|--:|--:|---|
| Nearest border, as today | 1.47 | 66 | None |
| Towards the coordinator of the target's group, which is near its center | 1.42 | 66 | None |
| Compact groups: level-1 groups clustered again by link density, into 6 level-2 groups | 1.47 | 72 | At least 4,347 nodes once, and more as the graph changes |
| Routes to the children of sibling level-2 groups | 1.13 | 203 | None |

Our guess was that compact groups would help most. They do not, because hubs give the graph shortcuts between all regions, and every
partition of it loses most of them. Routing towards a center gains 0.05, but a border node would have to relay a route that it now originates.

## The same gain from a setting

The last option amounts to one level fewer, which `group-sizes` can already express. Two runs of the real protocol, with seed 1:

| `group-sizes` | Stretch on day 14 / 17 | Routes per node | In the kernel | Packets, millions |
|---|--:|--:|--:|--:|
| `64,32,32,32,32,32` | 1.42 / 1.40 | 67 | 5.7 | 11.0 |
| `64,256,32,32,32,32` | 1.06 / 1.13 | 171 | 15.5 | 10.8 |

## Decision

The default stays. Nodes with different sizes never merge, so a new default would split every mesh during a router-by-router upgrade.
The configuration reference recommends the larger level 2 for a new mesh of thousands of nodes. It has not run for two simulated years.

## With exports and the hold

`vento-sim age --threads 4` at `d334b98` played about 70 days in 22 minutes, so two years would have taken four hours. We stopped it there.
Neither run violated a promise. The ranges are of weekly samples from day 35 on, after the second split.

| `group-sizes` | Days | Stretch | Routes per node | In the kernel | Simulator heap per node, KiB |
|---|--:|--:|--:|--:|--:|
| `64,32,32,32,32,32` | 69 | 1.51 to 1.55 | 63 to 68 | 5.3 to 5.7 | 224 to 238 |
| `64,256,32,32,32,32` | 74 | 1.08 to 1.22 | 148 to 205 | 12 to 19 | 271 to 315 |

With the default sizes, the heap rose from 117 to 200 KiB at the first split, and levelled off after the third. We did not trace which containers keep their capacity.
