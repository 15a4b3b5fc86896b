# Lookups across a slow link

## Problem

A first contact put about 1,200 bytes on a bridge, in five packets. Searches shared the 20% budget of the merge and
delayed it, answers bypassed every queue and were lost at the bridge's rate, and every local lookup crossed too.

All figures are simulated unless marked. The bridge has 256 kbit/s, 25 ms and 5% loss. Seeds are 701 to 703.

| Case | Mesh | Load |
|---|---|---|
| 100 contacts | 200 + 100 | 100 pairs across the new bridge |
| 1,000 contacts | 1,100 + 1,000 | 1,000 pairs |
| Slow flows | 200 + 100 | 1,000 flows of 0.15 packets/s across the bridge, for 130 s |
| Local | 200 + 100 | 120 new lookups a second inside the islands, and then 10 pairs across |
| Peak | 300 + 150 | `--load-profile peak`, `--unlimited-cold-start` |

## Each step

A dash was not run. The last row also has other changes of routing, links and moves; the others do not, apart from the third.

| Version | 100 contacts, s | 1,000 contacts, s | Slow flows: violations; B/s at the end | Local: B/s on the bridge; the 10 pairs, s |
|---|---|---|---|---|
| 0.3.0 | 3.68, 3.40, 4.76 | 26.3, 28.0, 28.9 | 129, 114, 115; 15,000 to 16,000 | 6,500; 5.0, 13.3, 28.0 |
| One queue per link, relayed answers, idle capacity, few first attempts | 2.06, 2.18, 3.37 | - | 40; 16,500 | 9,000; 1.17 |
| [Tags](pairwise-keys.md), a second answer, confirmations stay local | 1.45, 1.51, 2.55 | - | 0; 14,600 | 1,780; 1.17 |
| One end confirms, every 60 s, without its key | - | 12.0 | 0; 6,300 | 1,420; 1.13 |
| The fixes below | 1.38, 1.45, 1.62 | 11.2, 11.8, 11.4 | 0, 0, 0; 6,000 to 6,400 | 1,590, 1,530, 1,260; 1.2 to 1.3 |

Only in the peak case do packets to stable addresses take airtime. With it, the slow flows alone would fill 89% of the bridge; that was not run.
Bytes are those of both directions, which carry 64,000 B/s together. Without local lookups the last case has 316 B/s, so they take 1.5 to 2.0%.
A contact now costs 510 to 530 bytes in the large case, against 790 to 830. The limit for its 350 bytes of messages alone is 5.5 s per 1,000.

| Peak | 100 contacts, s | `settled_s` | Last old locator removed, s |
|---|---|---|---|
| 0.3.0, with its slower signatures | 6.70, 5.21, 4.70 | 1.57, 3.22, 3.33 | 12.7, 11.1, 12.0 |
| Queues and tags | 2.15, 1.98, 1.86 | 0.96, 1.27, 1.03 | 4.6, 4.5, 4.5 |
| At the end, with all other changes | 2.17, 1.99, 1.93 | 1.10, 1.02, 0.99 | 3.5, 3.5, 4.3 |

With 300 real daemons, 100 contacts took 2.9 s and the merge as long. The host was saturated, so that run gives no figure.

## Keeping local lookups off the bridge

| Option | Result |
|---|---|
| No first attempt crosses | Not built. Every remote lookup would wait 250 ms, also in an idle mesh |
| First attempts cross at one a second, and retries always (chosen) | Alone it made things worse: 9,000 B/s. A lost answer or confirmation caused a retry, and each retry crossed in a packet of its own |
| Also answer the second copy of a search, and keep the searches of confirmations local | 1,780 B/s |
| A Bloom filter per level 2 group | Not built or measured. By calculation, 10 bits per node are 4.6 kB at the reference merge, and 1% of the lookups would still cross. It would save the 250 ms under load, but needs a node that collects and repairs each filter |

## What the tail was

- **Leaves learn a new prefix late.** They refused an update as premature, and the mover repeated it after 2 s. They also found no next hop for a relayed answer, and sent it past the queue.
- **An update could precede the proof** of its sender, and was then never acknowledged. The next answer now is.
- **Searches came back.** A search for the other network arrived when that was already merged, and went on to the requester's groups.
- **Retries followed queued answers.** The answer waited 700 ms at the other end, and the retry passed after 400 ms.

The first two took the last old locator from 4.9 s to 3.3 to 3.6 s. The other two removed about 50 searches of 190 but changed no time beyond the noise.
A flight limit of 1/2.7 instead of 1/4 of the control traffic's gave 2.08, 1.92, 1.95 s against 2.12, 2.03, 1.73, and was dropped.

## One statement for a block that moves

It was [built later](block-moves.md), for the members of the block only.
In the peak merge, the updates between members of the block were acknowledged within 0.75 s, apart from one or two of 235. The drain waited for the pairs across the bridge.
A member could translate the locators of its own block without a message, but that would not shorten the drain, and would be wrong for a member that a split has cut off.
Pairs across the bridge need the statement flooded through the other network, after every mover has the new prefix and before the old one ends.
That would save 128 of the 480 message bytes of each pair that meets before the switch, and is the next step for the 2 s target.

## Returning hubs

A leaf that lost its hub took itself for the only replica, and published again for each partial set of children. It now changes nothing while it has no neighbor,
and waits for 1 s of unchanged routes. Handled publications with 150 leaves, one seed: 5,087 to 868 after 10 s, and 8,793 to 2,817 after 70 s.

## Open

- An entry stays marked as behind a slow link after a faster path appears, so it keeps the confirmation interval of 60 s.
- A bridge that returns after 40 s, with 300 existing pairs, is still offered 240 to 260% of its rate (0.3.0: 230 to 280%), and two of three seeds lose flow packets.
  Not traced. Queries to a known locator and repeated updates are still datagrams, which no queue of lookups limits.
- Names still have their own search, since they need a reply from every group. They share only the fair queue and the exemption from the pacer.
- The delay of first packets in a settled mesh of 6,000 was not measured.

## Three campaign failures

| Simulated run | Cause | Fix | Longest outage |
|---|---|---|---|
| `mixed` 5207670 | A slow link dropped the attempts that a route to the owner's network had caused, because one without that network had just crossed. The next followed after 3.7 s | An attempt that lists a further network passes | Over 12 s; now 7.7 |
| `move-timeouts` 13 | Searches followed a route through a paused daemon until its adjacency ended after 9.5 s. The replica's datagram to the owner was then lost, and its relayed copy ignored below 30% loss | The copy of a query counts from 5% | Over 12 s; now 10.8 |
| `clone-succeeds-before-yielding`, seed 21 | The query to the original was lost, and the clone's answer replaced it after 35 ms | An incarnation with a route in the requester's level 1 group gets 3 s | One packet; now none |

The second still leaves little margin: a search cannot avoid a paused daemon whose kernel forwards. The third helps only inside one group; see [the open case](clone-after-a-lost-answer.md).
