# Stable addresses within the outage limits

The strict checks and the [independent check](independent-check.md) found stable addresses that stayed unreachable although their locators worked.
This amends [stable-recovery.md](stable-recovery.md) and [overloaded-hosts.md](overloaded-hosts.md). Figures are simulated unless they say otherwise.

## Publishing a small network

A network of one node was announced after 8 s at a border, and a small one published after 20 s, or 8 s if it was refused.
One timer of 2 s replaces these. It also runs while the root has failed, because the network needs its /80 as soon as its exports end.

| 1,000 nodes, seeds 1 to 3 | Measure | Before | After |
|---|---|---|---|
| Cold start of two shapes, crowd, merge, return of a hub | Times and messages | | Identical |
| A partition heals | `reachable_s` | 1.84, 1.71, 2.42 | 1.79, 1.09, 2.02 |
| | Messages per node | 1,112, 948, 1,268 | 1,127, 981, 1,253 |
| Power returns to a third | `reachable_s` | 1.89, 1.72, 3.56 | 1.57, 1.71, 3.12 |
| | Messages per node | 1,334, 1,284, 1,316 | 1,237, 1,375, 1,381 |

These runs also had the first row of the next table. The 20 s protected 1,300 real daemons on 8 cores, where merges took over 8 s. That case was not run again.
The admission rate remains, so the last of 30 networks that stall together gets its route after 9 s.

## Lost knowledge

Each seed failed before its change and passed afterwards. Several changes were built together, so none has a gain of its own.

| Seed | Cause | Change |
|---|---|---|
| `move-timeouts` 5300322 | The directory was silent on an inherited locator | It uses that locator |
| 5101662, 5101026 | A relay lost power with both copies of a publication, or a cut lost a hand-over. The record was missing for up to 30 min | The owner publishes again when a local replica changes, or a path within 20 s |
| 6351 | A node rebooted in a partition that lasted over 60 s, and then ignored the replicas' list of correspondents | It accepts the list for 3 min |
| 5206524 | The owner forgot a requester whose reverse lookup had failed | It remembers each requester for 60 s |
| 5202111 | A clone replaced its key while its query was in flight, so it got no updates | It queries again |
| `restart-attracts-transit` 12 | A lossy path dropped both updates that fit into a drain | An overdue update is repeated quickly |
| 5207670, 5208964 | A node rebooted together with all its replicas. Senders noticed after 30 to 60 s | A sender queries every 3 s while the locator has no route |

For the last row we rejected unsigned confirmations every 6 s, which by calculation cost 100 pairs 11% of a 256 kbit/s bridge at all times.
ICMPv6 errors cost nothing until a fault. We had rejected them as the only mechanism, because they are rate-limited and may be filtered.
Acknowledged publications would be more exact than the comparison of paths, but add about six datagrams to each placement. They were not built.

The quick repetition has a price, because the sender cannot tell loss from a queue that has grown:

| `slow-merge`, 15 runs, median / worst | `bridge_peak_control_percent` | `settled_s` |
|---|--:|--:|
| Before | 16.2 / 18.0 | 4.0 / 12.9 |
| With the changes above, and five repetitions 200 ms apart | 17.0 / 25.0 | 4.8 / 8.7 |
| 400 ms apart in a merge and only until the drain ends; also promoted searches | 17.4 / 20.3 | 4.3 / 10.8 |

The second row includes unrelated changes. The worst run still exceeds the budget of 20%. Pacing these datagrams on the link would end that.

## Searches behind a merge

A merge used the whole control budget of 256 kbit/s links, and searches waited 5 s at each (seeds 2172 and 2939). Four per second now take the highest priority.
In 72 seeds of `small-networks-behind-slow-link`, undelivered stable packets fell from 307 to 285 in the median, and from 750 to 609 at worst.
That build also forwards each attempt once: one node had received about 50 copies of its own search for clones, and signed an answer to each.

## Clones

A requester used the incarnation that had answered last, so a clone took flows from a running original. It now uses the one that started first.
A clone that took flows during a partition probed the original once; it now repeats that every 3 s.
The recovery from 300-node `endpoint-reboots` took 0.23, 0.36 and 0.46 s before, and 0.23, 0.29 and 0.40 s afterwards.

The simulator counted packets for a clone's address as lost when they reached the original. They now count only towards the outage limit.

## Source address with only deprecated locators

Linux avoids a deprecated source before it compares labels, so it chose the stable address. Such packets are now dropped from the deadline of the
preferred locator, as they are without a locator. Ranking locators by address labels instead of deprecation would deliver them, but would change what every observer reads.

## TCP stalls

The audit saw retransmission timeouts of 11 to 120 s. Real kernels show two causes:

| Experiment | Result |
|---|---|
| No daemon; a filter drops the data of one connection for 20 s | The smoothed round trip stays below 1 ms |
| The same, but it drops the acknowledgments | It reaches 2.5 and 3.3 s. 10 s later the timeout is 23 and 30 s, without backoff |
| A daemon is paused for 4 s while a packet waits in `vento-lookup` | The packet was delivered afterwards. Now none is older than 3 s |

An outage of the return path thus inflates the estimate without Vento, presumably because the first acknowledgment echoes a timestamp from before it.
One further loss then stalls the connection for longer than the outage. We did not establish which cause each stall of the audit had.

## Left open

Of 2,500 fresh `mixed` seeds from 5220000, none failed on a stable address. Of 300 `radio` seeds, three did:

| Seed | Symptom |
|---|---|
| 5223003 | No answer or update of the owner reached the sender before the drain ended |
| 5223217 | The same for answers, after dozens of clones started at once |
| 5223110 | An outage of over 12 s. One of the target's networks had no route at the sender |
