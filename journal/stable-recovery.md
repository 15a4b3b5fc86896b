# Stable addresses after a reboot, a partition and a merge

## Problem

The kernel encapsulates without the daemon, so a sender does not notice that its correspondent has rebooted and has a new locator.
It found out at its next confirmation, up to 30 s later. The rebooted node knew nobody to tell.

## Options

| Option | Verdict |
|---|---|
| Confirm every second | 1,000 correspondents cost their server 1,000 signatures a second. Not built |
| React to ICMPv6 errors | Errors are rate-limited and filtered, and every sender would have to poll the directory while the node is down. Not built |
| Store the correspondents on disk | A flash write for each new one. Not built |
| Replicas remember who searched | They never see confirmations, adjacent requesters or reverse lookups. Not built |
| The owner publishes its correspondents with its record | Chosen. A node without correspondents publishes nothing more |

The first publication waits at least 1 s, so the rebooted node asks with two searches for its own address. Those also reach a former
home group. The replicas return the list instead of notifying the correspondents, since six replicas would send six copies to each.

A clone gets the list too, and can attract the flows until it detects the original. It then sends the original's record to each correspondent.

## Gains

Simulated, on Leipzig's 210 nodes and a 300-node radio mesh: 8 reboots of 2 to 200 s in each run, with 5 flows to each rebooted node.
The figure is how much longer a flow's worst outage is on the stable address than on the locator.

| Change | Median | Worst |
|---|--:|--:|
| Before | 3.0, 3.8 s | 23.5, 21.7 s |
| Published correspondents | 0.06, 0.04 s | 1.58, 0.32 s |
| Also a new hint resets the retry interval (with the changes of the next table, and faster failure detection) | 0.08, 0.04 s | 0.40, 0.32 s |

The 1.58 s was one lost answer: the correspondent repeated its query after the backoff and the round trip of the previous incarnation.

Rebooting a third of a mesh at once (`endpoint-reboots`; 60 nodes three times, and 300) also loses replicas, and a dead owner repairs nothing.
Senders that keep searching therefore count as correspondents at the nodes that their searches pass. Together with the three small fixes
under Failures, that cut `stable_restart_recovery_max_s` from 7.9, 11.0, 3.5 and 10.0 s to 0.34, 0.42, 0.44 and 0.41 s (simulated).

When a partition heals, both ends may have renumbered. Repeating unanswered lookups at each change of network, and then publishing at once,
cut the worst excess in three returns of a hub from 0.19, 0.54 and 3.52 s to 0.19, 0.51 and 0.98 s. In that last case the sender's
network had no return route for 1 s, which a one-way flow to a locator does not need.

`stable_reachable_s` in a simulated 680 + 320 merge over 256 kbit/s with 5% loss, median and worst of 5 seeds:

| Change | 4 pairs | 100 pairs |
|---|--:|--:|
| Before | 0.89, 0.91 s | 4.4, 6.1 s |
| Repeat lookups when a network gets a route | 0.49, 1.10 s | |
| Also the second repetition after 250 ms instead of 500 ms | 0.49, 0.85 s | 5.3, 6.5 s |
| Also no attempt behind its own queued predecessor | | 3.7, 5.5 s |

100 pairs cannot reach 0.6 s on that bridge. Each direction carries 50 searches, 50 answers of 212 bytes and 50 reverse answers of 151,
about 30 kB with headers, which is 0.94 s of the whole link. The pacer admits about 20 searches per direction at once and about a dozen a second after that.
Batching the searches at the bridge and postponing the reverse lookups would help; neither was built.

## Real daemons

On a shared host that was saturated in most runs, with the radio profile:

| Case | Result |
|---|---|
| `endpoint-reboots`, 60 nodes, `stable_restart_recovery_max_s` | 0.1.0: 16.5, 13.4, 14.5 s. Published correspondents only: 10.6, 1.6, 3.9 s. With requesters: 0.63, 0.62, 0.54 s |
| The same with 300 nodes | 0.53, 0.76 s |
| Merge of 300 nodes, `stable_reachable_s` | 4 pairs: 0.63, 0.42, 0.54 s. 100 pairs: 3.4, 3.8, 2.2 s |
| Worst outage on stable addresses and on locators, 300 nodes, one run each | Silent cuts: 0.33 and 0.29 s. Hub reboots: 1.49 and 0.84 s |

The simulator shows no such excess in that hub scenario and four others. The lab counts a packet that is 250 ms late against a stable flow only,
so the saturated host may explain it. That was not verified.

## Failures

- A replica first took every record of another incarnation for a reboot, sent it the list and cleared that. A handed-over record of the
  dead incarnation thus erased the live one's list. Only a record that comes from its owner counts now, and nothing is cleared.
- An owner that lost power within 1 s of a lookup had not published the requester. The first confirmation now comes after 5 s.
- A record was lost for 30 min when all its replicas restarted together. The owner now publishes again if both in its own group are gone.
- A requester that moved just before the answer arrived did not update the owner, whose updates then went to the old locator.
- A clone that replaced its key got no more updates, because its correspondents knew it by the old one. It now queries each again.
