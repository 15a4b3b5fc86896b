# Where directory records live

## Problem

A stable address must resolve within 3 path round trips at p99, survive the loss of a level 1 group, and work across
a bridge within 2 s. The whole reference merge may put 30 kB on that bridge. A record is about 150 bytes.

## Options

| Option | Bridge bytes in the reference merge | Verdict |
|---|---|---|
| Hash onto the whole network, by position | At least 1,200 x 150 = 180 kB (calculated) | Not built |
| Hash onto the whole network, by group ID | The same order: the new child takes a share of everyone's records (calculated) | Not built |
| Hash inside the owner's level 2 group, ask all such groups | None for records | Chosen |

A replica takes only the positions below the shared group from a record, so a block that moves republishes nothing.
Simulated 680 + 320 merge, one seed: 7,599 bytes over the bridge without the directory and 7,391 with it; `settled_s`
0.389 and 0.391. One simulated idle hour of 1,000 nodes: 48.5 and 49.5 B/s per link direction. A campaign of 150 seeds
took 24 and 29 s of CPU. These runs precede the repeated publication below.

The price is a lookup cost that grows with the number of level 2 groups. Asking the other groups only after a local
miss would spare slow links and add one leg to remote lookups. It was not built or measured.

Coalescing the two islands' level 2 groups 15 s after a merge undid the saving: the bridge peak rose from 12.2% to
16.5% while records moved. Groups no longer coalesce across a slow link.

Messages to groups use the relay, because a prefix has no known member address. Messages to a known locator are plain
UDP: 1,000 updates would otherwise queue behind the pacing of every link on their way.

## Freshness

Records of two incarnations cannot be ordered without a clock or a counter, so replicas do not try. They keep several
and forward the query to all; only the running owner can sign the nonce. This makes three legs of a lookup instead of
two, but the owner starts the reverse lookup at once, so the reply does not wait for a second one.

## First-packet delay

Real daemons, 1,000 nodes, 5 ms links, a different seed and host load in each run. The first host was far busier, so
the gain of the second row is an upper bound.

| Version | p50 | p99 | Maximum | Lost of 1,000 |
|---|--:|--:|--:|--:|
| Own level 1 group and level 2 replicas | 1.84 | 8.1 | 24.7 | 2 |
| Also four neighbors; every receiver checks its own neighbors | 1.64 | 2.64 | 3.54 | 1 |
| Also the fix for empty groups | 1.79 | 2.64 | 3.52 | 0 |

## Failures

- **Empty replica groups.** A division announces the new group before it has members. A publication to it was dropped,
  and the owner saw no reason to repeat it. With datagrams delivered directly in the simulator, 1 of 8,000 lookups
  failed after a crowd. Now the receiving node keeps the record until the group has members, and owners repeat each
  publication once: 0 of 12,000. The two changes were not measured separately.
- **A loop between clones.** Two adjacent nodes with one ID passed a search back and forth forever. The fuzzer
  reported it as a 10 s input.
- **A dead server.** By calculation, 1,000 correspondents would search about 600 times per second and fill a slow
  link's queue for minutes. Failed confirmations now back off, and a link queues 64 searches.
