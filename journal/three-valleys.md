# A power cut among 6,000 daemons

## Problem

The three-valleys scenario cuts the power of 570 nodes, hubs among them. On 24 machines, the mesh did not recover:
requests across the first bridge went unanswered for over 130 s. The fault campaign had not shown it, because its meshes
have at most 40 nodes.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| Every repair fragment announced its new network everywhere | About 900 networks; 3.1 million writes of foreign routes in 10 s | A node ignores further small networks once it knows 16 |
| Fragments joined groups on the far side of the bridge, which put the bridge inside low-level scopes | Level-2 groups of one valley requested slots in the other | The nodes on one side of a slow link unite first |
| Relayed requests and probes queued without a time limit | Request timeouts doubled to their maximum with no reply | A relay drops what would wait over 3 s |
| Each node that left the failed network sent a wave through all of it | 157 moves timed out together | The wave covers only the small groups around the node |

The first three were measured together: the peak fell to 0.18 million route writes in 10 s, and the mesh settled 2.4 s
after the last event. With the fourth, abandoned moves fell from 162 to 0. That last run has no verdict, because the
records of the two machines that lost power were not collected.

The bound of 16 has a price: two of 10,000 campaign seeds, in which more than 16 small networks meet at a hub, probably fail
because of it.

The unanswered mover probes of these runs have [their own entry](shards.md).

## Open

- A power cut in one valley renumbered all three.
- 3,700 daemons on one 32-core machine still end in hundreds of networks (598 after 115 s).
- Two adjacent hubs sometimes route to each other for over 1 s on a saturated host. A backlog of route updates between them
  is the likely cause; it was not traced.

## Later runs

The unanswered probes came from the lab's division into shards ([shards.md](shards.md)). With that,
[aggregated routes](route-aggregation.md) and [acknowledged moves between networks](moves-between-networks.md), two runs
on 24 machines had no violation. One backlog between hubs was traced: a preempted sender made a capacity trial look slow,
and the link stayed at 25 kbit/s for 6 s. That was inferred from the timing of the routes, and not observed on the link.

On 200 one-core machines, the cold start took over 30 s. The mesh has not run on more machines than those.

## 1,000 machines

6,000 daemons of `da5af95` ran on 1,000 one-core machines with the radio profile and 100 flows: a merge, a crowd of 300, and a power loss of
30 machines. It ran once, and before the [floor on a suspect silence](false-suspicion.md) and the later corrections of exports.

| Measure | Result |
|---|--:|
| Cold start | 29.8 s |
| Nodes without a locator, duplicates | 0, 0 |
| Join latency, p99 | 4.0 s |
| Outage, median / worst | 0.15 / 0.40 s |
| Undelivered packets | 11 |
| Longest split repair | 21.4 s |
| Violations of `group_connectivity`, `route_convergence` | **631, 4** |
| Longest loop | 7.6 s |
| Load of a machine, median / 99th percentile / peak | 12 / 77 / 100% |
| Longest delay between machines | 1.5 s |

The violations that the report lists are loops of exports during bursts of suspicions, of which there were 250 before the power loss.
The tunnels' delays are their likely cause. The budget allowed no second run.

### Who used the CPU on 200 machines

We repeated that density, 30 daemons on each of 20 one-core machines. These are the CPU seconds of a typical machine:

| Period | Daemons | Lab | Tunnels and the machine's own agent |
|---|--:|--:|--:|
| First 10 s of the cold start | 3.8 | 2.2 | 1.8 |
| The next 50 s | 4.1 | 6.2 | 5.6 |

The daemons therefore use half of a saturated core in a cold start, and a quarter of the load afterwards. That start took 12 s.
