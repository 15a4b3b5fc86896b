# Moves between networks

## Problem

Six of the 15 failures in campaign seeds 1 to 10,000 had one cause. To keep hundreds of repair fragments off a slow
bridge ([three-valleys.md](three-valleys.md)), a small network was announced after 1 s, within a hop limit, and only
to nodes that knew fewer than 16 networks. A mover then waited 0.5 or 1 s for its new network to become known. Each of the
three limits could leave a node with a route to the mover's old locator and none to its new one, and no timer is long
enough on a congested link.

## Options

| Option | Verdict |
|---|---|
| Announce every network everywhere | The state before the limits: 3.1 million route writes in 10 s among 6,000 daemons |
| A default route towards the greatest network, which alone knows the small ones | Not built. Every fragment's route still crosses the bridge, and after a power cut no network is clearly the greatest |
| Keep the hop limit and add acknowledgements | Not built. As members leave, the origin recedes and takes working routes away. A network of four nodes also had a limit of 16, more than the diameter of a mesh with hubs |
| Admit small networks at a limited rate, never revoke an admission, and let a move's wave force one | Chosen |

The invariant is local: a node that routes the old network routes the new one before the mover prefers it. A move
therefore costs no more routes than its old network had. A rate, unlike a fixed number, also lets networks that
stay apart become reachable in the end.

Two rules keep the waves cheap. A node that had a large new network before it learned the old one does not forward the
wave, so in an ordinary merge it ends just behind the bridge. And the first mover floods the result, so the other
children of its network need no wave.

## Measurements

All are simulated, from this change alone.

| Scenario | Measure | Before | After |
|---|---|---|---|
| Reference merge, seeds 1 and 2 | `reachable_s` | 0.11, 0.09 | 0.11, 0.09 |
| | `settled_s` | 0.32, 0.39 | 0.33, 0.43 |
| | Bridge bytes | 6,081, 5,639 | 5,944, 5,890 |
| Power loss of a third of 1,000 nodes, seeds 1 and 2 | Writes of /80 routes with a next hop | 46,814, 51,202 | 38,818, 36,177 |

## What failed

- The first version missed nodes that admitted the old network after the wave had passed. We inferred it from one run
  of real daemons, in which a node lost a mover after joining its old network during the wave. Nodes at the edge of a wave now remember
  it for 15 s, and pass it on one hop when they admit the old network. That part is not acknowledged.
- Visiting every network in every pass took 35 to 40% of the CPU time of a split among 6,000 simulated nodes. Admission
  now follows the updates.
- An abandoned move is a move too, from the new network back to the old one (seed 2990). Its waves start when the
  destination fails, 1.5 s before the move is abandoned. After a timeout there is no wave, because it would add to the
  overload that probably caused the timeout.

## Confirming every first join

A node's first locator is installed without a wave. Running the whole move for it cost too much:

| Simulated, 1,000 nodes, seeds 1 and 2 | Without | With |
|---|---|---|
| Cold start of `rooftops`, s | 1.62, 1.40 | 2.56, 3.91 |
| Its messages per node | 611, 500 | 744, 846 |
| Messages per node for a crowd of 300 | 86, 80 | 94, 102 |

The one failure that we traced to an unconfirmed join (seed 1978) had a narrower cause: the locator was installed before
the node had the routes of the upper levels. It now waits for those, which needs no message.

## The start-up drain

A holder that has only just started drains for 50 ms instead of 0.5 s. That was decided by the uptime of the
coordinator, so a restarted coordinator shortened the drain of a whole group. The Switch wave now reports whether any
member is established.

## Nodes that miss the Notify wave

In bursts of faults, a flow lost a few packets just after a link returned. With 4 flows, 1,000 simulated schedules showed no such loss.
With 60 flows and one burst each, 2 of 1,060 did. In both, the source had not admitted the small network of the target's new locator:

- A group founded a network while it was split. When the link returned, its other members preferred the new locator at once.
- The source was not running during the first mover's wave. After its restart, a later mover relied on the flooded result.

We first let a member announce a move that it had missed, which fixed only the first case. Repeating the changes of the last 15 s
to each new neighbor addresses both, and replaced that rule.
