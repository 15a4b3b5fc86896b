# Lookups that need no daemon on the path

## Problem

After the power loss of [three valleys](three-valleys-at-peak.md), first lookups failed for up to 104 s. The routes and the CPU of the second real run were replayed for the 194 flows that were still out 12 s after the return:

| Their routes 25 s after the return, when some had recovered | Flows |
|---|--:|
| Both locators routed, and a daemon on the path above 85% of its CPU | 95 |
| Both routed, and no such daemon on the flow's own path | 10 |
| The owner routed, but not the requester, mostly in a small network that was not admitted | 22 |
| The owner not routed | 61 |

A search is relayed by every daemon on its way. In a simulated copy, one took 18 s across the mesh, while the datagrams between the same nodes took 0.2 s. Late daemons also make their links look slow and saturated,
so each poll passed one search. Separately, a search enters only one part of a split group, and all nodes asked the same exporter.

## Options

Simulated, one seed each: `three-valleys` with the peak profile and 580 nodes, all up, and 56 without power for 40 s. About 200 further flows of 1 packet/s start during the fault or come from the failed routers.
A failure is a packet to a stable address that is late or lost while the walks between both locators succeed. The table counts those in sequences of three or more, and the longest sequence.

| Option | Late daemons: 30 MIPS, groups of 16 and 8 | Splits: groups of 8 and 6, until the return | Verdict |
|---|--:|--:|---|
| Before | 1,024; 30 s | 75 and 129; 19 and 25 s (two builds) | |
| Batches of 8,000 bytes instead of 500 on fast links | 1,034; 34 s | Not run | Reverted. The backlog moves to the next late daemon |
| Each node starts at another exporter, and uses the exports inside groups | Not run | 44; 17 s | Kept, for meshes without a gateway |
| Near gateways as registries | 444; 22 s | 0; 1 s | Chosen |
| That with the larger batches | 400; 24 s | Not run | Within the noise |
| That with the exporters | Not run | 0; 2 s | The present code |

Fresh seeds, with one binary and the two kept changes off and on. The runs are deterministic.

| Seed | Late daemons: before | After | Splits: before | After |
|--:|--:|--:|--:|--:|
| 11 | 641; 26 s | 183; 25 s | 29; 8 s | 0; 1 s |
| 12 | 2,416; 74 s | 374; 23 s | 39; 12 s | 0; 1 s |
| 13 | 1,733; 34 s | 536; **37 s** | 18; 11 s | 11; 5 s |

A sequence continues over the packets that are sent without a route, so it counts seconds in which both locators were routed. Internet flows had no such sequence of over 4 s, before or after, so the sessions were left alone.
The 100 first contacts of a peak merge of 300 + 150 nodes took 1.69, 1.83, 1.98 and 2.03 s without the registries, and 1.68, 1.83, 2.22 and 1.90 s with them.

| Not built | Why |
|---|---|
| Ask every exporter | 500 exports, for each search of each of 570 dead routers |
| An anycast address for each group | The kernels would skip the transit daemons, but a group's nearest member is usually the busy hub |
| Store the correspondents' locators on disk | The servers had renumbered too |
| Register with every near gateway, and ask one | A merge would cost each gateway a datagram from every node of its valley. Queries cost only after a failure |
| Signed registrations | 1.4 million instructions for each mover, at the gateway. A false one costs a datagram, and disables only this second way |

The wrong guess was that the small networks were the cause: 94 of the 105 requesters with both routes were in large ones.

## 6,000 real daemons

In one run of `bb8d914b`, which also has a faster repair, 83 flows were out 12 s after the return, against 194. The longest outage was 61 s, against 104. The registries' own share was not measured.

| Their routes at that time | Flows |
|---|--:|
| The requester had no locator or no route back, or the owner no route | 39 |
| Both routed, but not yet 4 s after the return | 29 |
| Both routed in every sample from 4 s on | 15 |

The last 15 are **not traced,** since the record has no directory messages. Eleven of their sources had a gateway session within 3 s, so they knew a gateway. Two guesses: the owner's registrar was one of the two gateways at 100% of their CPU,
or an unmeasured link that looked saturated cost as much as a bridge, which makes every gateway behind it distant. Registering with two gateways would cover the first.

## What stands in the way

- In the first seed, the 14 longest remaining failures all cross a bridge out of the overloaded valley. The search has to reach the bridge through the daemons, because datagrams to distant gateways would take the bridge without pacing:
  200 failing lookups would send about 20 kB/s to each of them.
- A requester whose own locator has no route gets no answer. Its users would get no reply either, but a one-way flow would work.
- A mesh without a gateway, or with gateways of 0.3.0, has only the search.
