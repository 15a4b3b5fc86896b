# Suspect fast, declare down slowly

## Problem

A silent cut of a busy link lost traffic for 1.4 s, and a one-way cut for about 3 s, because routes changed only when the adjacency failed.
That decision cannot be made faster: it ends sessions and starts repairs. A route change can be wrong at almost no cost, so it got its own, earlier trigger.

## Each step

Simulated, radio profile, 100 nodes in one group, 8 seeds. Each cell is the range of the runs' median outages, and the worst outage, in seconds.

| Step, cumulative | Silent cut | Carrier loss | Hub loses power | Longest loop |
|---|---|---|---|--:|
| Before | 1.28-1.45; 1.46 | 0.15-0.16; 0.17 | 1.32-3.92; 6.10 | not measured |
| Suspicion, and hints that make neighbors probe | 0.22-0.30; 0.32 | 0.15-0.16; 0.17 | 0.06-0.40; 0.52 | 0 |
| Switch on any answer after a suspicion (dropped) | 0.08-0.16; 2.40 | 0.15-0.16; 0.17 | 0.06-0.28; 0.40 | 2.42 |
| Also after the first two withdrawals (dropped) | 0.08-0.17; 0.18 | 0.01-0.02; 0.03 | 0.10-0.28; 0.40 | 2.51 |
| Switch on an answer if the path avoids the hinted link (kept; exports arrived meanwhile) | 0.07-0.16; 0.35 | 0-0.03; 0.23 | 0.06-0.28; 0.28 | 0.35 |

An answer proves only that the neighbor does not depend on this node. Its path may still cross the failed link, so switching on every answer
brought path hunting back. Each stale path was another loss of the route, the hold time backed off to 2.4 s, and the retained kernel routes looped meanwhile.
Naming the link, as root cause notification does for BGP, separates the stale paths from the real ones. Without a known cause, as when an
origin disappears, the timed hold remains. At first any recent hint counted as the cause, so a leaf that was lost meanwhile started the hunting again.
Requiring the link to be on the lost path left the outages unchanged. Under false suspicion, 2 of 8 runs instead of 4 then had a loop of 80 ms or more.

Without the probes that a hint triggers, a hub's power loss had a worst outage of 1.26 s instead of 0.26 s, and lost 2,412 packets instead of 682 (final code).

Suspicion without exports did not help a split group: on 300 nodes the worst outages stayed at 2 to 7.7 s. With both they were 0.24 s for cuts and 0.28 s for hubs.

## Real daemons

300 daemons with the radio profile and 60 flows shared one 32-core host with other work, at a load average of 21 to 107, so these are upper bounds.
The relay stalled for up to 3 s in some cold starts. Each cell is one seed's median and worst outage, in seconds.

| Fault | 101 | 102 | 103 | 104 | 105 |
|---|---|---|---|---|---|
| Silent cut | 0.19 / 0.29 | 0.28 / 0.50 | 0.20 / 0.37 | 0.32 / 0.38 | 0.18 / 0.27 |
| One-way cut | 0.34 / 0.46 | 0.37 / 0.60 | 0.60 / 0.81 | 0.24 / 0.35 | 0.13 / 0.18 |
| Hub loses power | 0.44 / 0.58 | 0.41 / 1.43 | 0.18 / 0.33 | 0.31 / 0.79 | 0.17 / 0.37 |

Five of these scenarios gave 0.09 to 0.16 s, and 0.24 s at worst, in the simulator. The difference is the stalls, which raise the required silence; that
is now limited to 0.9 s. In the hub's run of seed 102, a stall caused false suspicions, and one of them a loop that violated `group_connectivity`.

## Wrong guesses and rejected options

| Idea | Why not |
|---|---|
| The hint travels on the worsened route | A node that switches to another path through the dead hub sends that neighbor a withdrawal, or nothing that is worse. The hint is a message of its own |
| One hint for each link of a dead hub | 50 floods. The second reporter marks the whole node, and further hints stop |
| Suspect idle links as quickly | A burst of messages on a slow link, or a busy host, is silent for longer than three retries. They need 1 s, or a hint |
| Only the retransmission timeout | It has a margin of half a round trip, so every queue that fills suddenly would be suspect. The longest recent round trip counts too, with a half-life of 15 s |
| Rapid probes on every busy link | A hub with 600 busy leaves would handle 6,000 a second, and a leaf has no other path |
| The same silence on slow links | A burst of messages on a saturated 64 kbit/s link caused 14 false suspicions in 60 simulated runs. With four round trips, 4 |
| A daemon that has exited is not suspect, since its kernel forwards | Its routes no longer follow changes, and the adjacency fails a second later anyway |

## False suspicion

The simulator can drop one link's control packets for 500 ms while user packets pass. With that about once a minute on each of 300 nodes,
three runs of a minute had 118 to 160 suspicions, no lost adjacency and no renumbering, and delivered 99.96 to 100% of the packets.

It is not free. With one every 12 s on each node, a quarter of the campaign's seeds gave no duplicate, no lasting fault and 99.75% delivery, but 81 of about 105
had a walk that failed. Most of those loops lasted under 250 ms, and the longest 1 s. The checker allows none without a fault, so the campaign does not inject them.
