# The targets of hubs and failover

Figures are of `d11a6ee3` unless they name another entry, and (s) means simulated. The stars have links of 50 Mbit/s and 2 ms.

## Hubs

| At 400 MIPS | Target | Figure | What stands in the way |
|---|--:|---|---|
| 150; 300 busy leaves | 4%; 8% | 3.3%; 5.7%, [earlier](stub-links.md), with estimated forwarding subtracted | Met on links. On sectors only user space was counted |
| A request and its reply, instructions | 55,000 | 61,000 to 66,000, [earlier](stub-links.md) | The kernel takes 42,000 to 45,000, against 31,000 for a program that only answers |
| 600 leaves return after 70 s; 400 s | 3 s | 2.95, 2.97, 2.96; 2.86 (s) | Met. The first was 2.9 s before these changes too |
| After 10 s | 3 s | 4.0, 4.4, 3.8 (s); 4.8 before, with another seed | Each election and quorum round crosses the hub, between rounds to all leaves of 0.3 s each |
| Its peak RSS | 8 MiB | 11.7 to 15.1 MiB, [earlier](join-backlog.md) | 7 MiB are anonymous memory. The heap is not profiled since |
| With 40 MIPS | 30 s | 125 and 570 networks after 60 s, for outages of 10 and 70 s (s); 601 before | [A round takes 7 to 10 s](late-hub-timeouts.md#what-stands-in-the-way-of-600-leaves-at-40-mips), and the leaves time out before the first |
| 2,000 leaves against 600 | 4 times | 308 networks after 30 s (s), so over 10 times | [A send costs 122,000 instructions](join-backlog.md) with 2,000 interfaces, so the hub is as starved as the previous one |
| 40 idle routers on a segment, frames a second | 10 | 15.5, [earlier](stub-links.md) | Beacons take 5, and echo requests 2.5. The rest is not attributed |
| Three hubs return among 1,000 nodes at 256 kbit/s | 30 s | Reachable after 1.2 s, settled after 3.7 s (s) | Met |

| Stress case (s), fresh seeds | `reachable_s` | Violations |
|---|---|---|
| A hub with 600 neighbors, 29 of them on a segment | 1.9, 1.8 | None |
| Ten hubs among 1,000 nodes lose power for 45 s | 1.1 | None. All 1,000 nodes renumber |
| Three hubs at 256 kbit/s, shortened to 130 s | 1.2 | None |
| The same three, one other seed each, before the last two fixes | 2.0; 1.4; 1.1 | **Two in the third.** In the one that we read, a flow to a stable address was out for over 12 s after the power loss, with a routed locator. Not traced |

`tests/mesh/test_starved_hub.py` passed **17 of 20** runs, three at a time. The three failures were among the first nine, while the host's load rose to 270 on 32 cores, and their output was not kept.
The last 11 passed at a load of 100 to 250. A second series of the same build, five at a time and beside a campaign at idle priority, passed **20 of 20** in 26 to 39 s each.

The [layer 2 loop](late-hub-timeouts.md#a-layer-2-loop) has no result for this build. Its one run was stopped after 160 s, with every process on its two cores runnable and starved, including `ping`.

## An idle hub counted itself late

A message from a timer was stamped with the time of the link layer's latest input. The next poll took that age for its own delay, so a hub without any CPU limit advertised a pace of up to 1 s.
That was older than the changes of [late-hub-timeouts.md](late-hub-timeouts.md), which let the pace lengthen elections and joins. A stalled crowd then got its locators after 12 to 15 s instead of 6 s.
`Node::poll` now advances that clock first.

**No full-size run separates those changes from the others.** On real daemons at their CPU limit, many hubs are truly late, and their leaves then wait longer in elections and slot requests.

## Failover

| | Target | Figure | What stands in the way |
|---|--:|---|---|
| Silent cut, typical / worst | 70 / 200 ms | 50 to 70 / 390 ms (s), and 80 to 100 / 170 ms with 30 real daemons, [earlier](late-links.md) | A detour that leaves the group waits for the suspicion of 250 ms |
| Power loss of a hub | 70 / 200 to 400 ms | 80 to 120 / 80 to 910 ms (s), [earlier](confirmed-hubs.md) | 45 ms until a link is late, 10 to 25 ms for the second hint, and 20 to 60 ms for exports and permits |
| Control bytes of a busy link | Below BFD's | 1,800 to 2,100 against 5,000 to 5,300 B/s, with 100 real daemons at `3bfa22b` | Met |
| False failovers that lose a packet | None | None at 10% loss (s), [earlier](late-links.md) | Neither runner has jitter. A test of two link layers allows one late link in 5 min with both |
| `internet_outage_p99_s` at 6,000 nodes; links, hubs | 0.5 s | 0.5; 2.0 s at `2b438fd` ([performance](../docs/performance.md)) | The tail for hubs is not traced |

**The comparison with BIRD has no usable result for this build.** Its only complete pair ran at a load of 270, and the lab marked both runs as saturated:
Vento's typical outage was 3.4 s, and BIRD's 33 s. On an idle host, it takes about 10 min:

    vento-sim generate link-faults --nodes 60 --flow-count 60 --flow-rate-pps 50 --fault-count 3 \
        --downtime-s 7 --recovery-s 9 --seed SEED --output s.json     # and hub-reboots
    vento-lab run s.json --daemon vento --report vento.json           # and bird
