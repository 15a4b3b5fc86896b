# Group sizes, and migration paths against division

## Problem

Small groups keep routing tables small, but a hub then needs more connectivity identities, and more levels make
routes longer. A migration path fills existing groups, while a division adds a half-empty one. The starting values
came from a static model without a protocol: 64 nodes at level 1, 32 children above, and paths of up to 3 moves.

## Method

All figures are simulated, and are means of seeds 1 and 2. Every run passed the checker. The graphs are NYC Mesh
(938 nodes) and the generator's `dense` and `rooftops` (1,000 nodes each). *Cold* starts all nodes at once. *Grown*
starts one node a second in a random connected order:

```sh
vento-sim generate growth --shape dense --join-interval-s 1 --flow-count 0 --seed 1 > growth.json
vento-sim run growth.json --seed 1 --group-sizes 32,32,32,32,32,32
```

Runs ended 60 s after the last start. Two seeds are few: the stretch of one configuration differed by up to 0.18
between them.

## Group sizes

Paths of up to 3 moves. Each cell is cold / grown. The targets are 100 routes, a stretch of 1.25 and 5% identities.

| Graph | Sizes | Levels | Mean routes | Stretch | Identities, % of nodes | Renumberings per join |
|---|---|--:|--:|--:|--:|--:|
| NYC Mesh | 16 | 3 | 32 / 34 | 1.08 / 1.07 | 9.0 / 5.4 | 1.48 |
| | 32 | 3 | 48 / 49 | 1.06 / 1.16 | 5.2 / 3.0 | 1.43 |
| | 64, 32 | 2 | 70 / 76 | 1.06 / 1.05 | 2.8 / 1.6 | 0.88 |
| | 128, 32 | 2 | 112 / 122 | 1.06 / 1.06 | 1.8 / 0.6 | 0.62 |
| `dense` | 16 | 3 | 34 / 34 | 1.45 / 1.38 | 8.0 / 2.7 | 1.73 |
| | 32 | 3 | 49 / 50 | 1.19 / 1.33 | 4.3 / 1.3 | 1.53 |
| | 64, 32 | 2 | 71 / 79 | 1.14 / 1.29 | 3.6 / 0.6 | 1.14 |
| | 128, 32 | 2 | 105 / 126 | 1.18 / 1.34 | 2.8 / 0.2 | 0.95 |
| `rooftops` | 16 | 3 | 35 / 33 | 1.34 / 1.31 | 16.4 / 2.0 | 1.91 |
| | 32 | 3 | 52 / 50 | 1.21 / 1.26 | 7.8 / 1.3 | 1.49 |
| | 64, 32 | 2 | 73 / 79 | 1.19 / 1.20 | 7.4 / 1.1 | 0.99 |
| | 128, 32 | 2 | 115 / 129 | 1.22 / 1.20 | 7.2 / 0.6 | 0.82 |

## Longest path that is preferred to a division

`kShortPathLength`, with sizes 64 and 32, grown. 0 always divides.

| Graph | Moves | Join p99, s | Renumberings per join | Stretch | Mean routes | Identities, % | Packets per node |
|---|--:|--:|--:|--:|--:|--:|--:|
| NYC Mesh | 0 | under 0.01 | 0.62 | 1.04 | 69 | 1.5 | 1,584 |
| | 1 | 0.51 | 0.68 | 1.04 | 74 | 1.3 | 1,700 |
| | 3 | 1.53 | 0.88 | 1.05 | 76 | 1.6 | 1,913 |
| `dense` | 0 | 0.01 | 0.59 | 1.15 | 71 | 0.8 | 2,632 |
| | 1 | 0.52 | 0.79 | 1.21 | 75 | 0.7 | 2,964 |
| | 3 | 1.54 | 1.14 | 1.29 | 79 | 0.6 | 3,709 |
| `rooftops` | 0 | 0.04 | 0.74 | 1.17 | 70 | 0.1 | 2,548 |
| | 1 | 0.53 | 0.71 | 1.21 | 77 | 0.1 | 2,739 |
| | 3 | 1.30 | 0.99 | 1.20 | 79 | 1.1 | 3,177 |

We expected a path to be the cheaper option, since it moves 3 nodes and a division about 32. But a path frees
one slot and a division about 32, so a division costs about one move per join. Paths also leave the neighbors full,
which lengthens the next path, and each move adds a drain time of 0.5 s to the join.

We also guessed that long paths pay off with groups of 4, where divisions deepen the hierarchy. They did not: 200
grown nodes used 5 levels with either 1 or 3, in all four pairs of runs, and the stretch was higher with 3 in each.

## Choice

- **Sizes 64 and 32.** 128 misses the route target on every graph. 16 and 32 miss the identity target on NYC Mesh,
  and renumber more.
- **Paths of 1 move.** 3 misses the stretch target on `dense` and the 1 s target for a join. 0 is better than 1 in
  most columns. We keep 1 because it meets both targets and reuses a free slot next door instead of founding a
  group. That should limit fragmentation under churn, which these runs do not measure.

Paths of up to 32 moves remain for the case that no group can divide. No size brings a cold start of `rooftops` under
5% identities. Growth does, so the cause lies in the mass start.
