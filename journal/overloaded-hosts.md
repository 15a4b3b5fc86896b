# Overloaded hosts

## Problem

Three acceptance cases passed in the simulator and violated promises with 1,000 to 1,400 real daemons on 8 cores: `partition`,
`nearly-full-rooftops` and `nearly-full-surge`. We found three ways in which the protocol turned load into more load, one timer
that ran during a stall, and one defect in the lab.

Real runs used `bench/run-acceptance --runner lab --stable-seconds 31` on 8 cores of a busy 32-core host, so the end conditions
were not checked. Each was made once. *Modelled* figures come from a simulator patch that is not in the repository: all nodes share
a few cores fairly, and a poll costs 150 µs, a packet 100 µs and a route write 150 µs. The real cost was about 150 µs for a wakeup
with its packet, so 12 modelled cores are about 8 real ones.

## Small networks beside a large one

When the partition healed, lone nodes first merged with each other, and every resulting network was admitted by all 1,300 nodes.
Each cost several floods: its route, a Notify wave, its changes of cost and its withdrawal. The merges then took over 8 s, so the
remaining lone nodes announced themselves too. In the failed record, 139 networks reached more than 100 nodes, with 392,000 writes.

A node that routes a working large network now ignores a small one until that one says that its merge has stalled.

| Rejected without a measurement | Reason |
|---|---|
| A delay at each receiver | It adds up along a path |
| Ignore young networks | The fragments of a long partition are old |
| Apply the rule without a large network too | Failed nodes wait for a reachable network instead of founding their own |

| This change alone, simulated, seeds 990122219, 1 and 2 | Before | After |
|---|---|---|
| Writes of /80 routes after the partition heals | 68,562, 64,134, 65,428 | 6,797, 4,057, 3,869 |
| Networks routed by over 100 nodes | 28, 35, 33 | 3, 2, 2 |
| `settled_s` | 1.46, 0.77, 0.93 | 1.46, 0.77, 0.93 |

The price: a network of fewer than 32 nodes is reachable from a large one only after it has merged, or after 20 s.

## False link failures

On 5 modelled cores the merge still collapsed: hubs waited for a CPU, and their neighbors dropped them. Real daemons
did not log a lost neighbor. Once they did, `nearly-full-rooftops` showed 256 losses within 6 s of the start of the crowd, while
the kernel took up to 8.8 s to install a locator. In a nearly full address space, the repairs of those false splits did not end.

| Option | Verdict |
|---|---|
| A longer timeout, always or after recent route changes | Not built. It lengthens the outage of a real cut |
| A thread that answers probes during netlink calls | Not built. It does not help a process that waits for a CPU |
| Ask the neighbor's kernel with an ICMPv6 echo | Chosen. A cut link does not answer, and a dead daemon's port is unreachable |

The limit is 9.5 s, because a daemon that never resumes has to be replaced in time for route convergence. We have seen the RTNL lock
blocked for 15 s, beside another lab run. Such a stall is still a fault.

## Smaller causes

| Finding | Change | Effect |
|---|---|---|
| Routes to the root's voters were in 158,000 of 353,000 gossip messages of a modelled crowd | A group is rebalanced less often the larger it is | 49,000 of 210,000, in a run that was 4 s shorter. No visible gain in real `settled_s` |
| A daemon stalled for 0.8 s before it told the kernel to prefer its new locator, and removed the old one 2 ms after that | The drain counts from the next poll | A unit test. One probe round was lost 23 ms after that removal, which the lab defect may also explain |
| The lab's traffic worker read one address change per turn of its event loop. It probed with released locators, and its full pipe blocked the recorder for 4.5 s | It reads all that are pending | `nearly-full-surge`: 925 unanswered rounds to 0, together with the drain |

## Real runs

| Case | Build | Seed | Violations | `settled_s` |
|---|---|--:|--:|--:|
| `partition` | Before | 990122219, 52 | 149, 326 | 65.0, 37.1 |
| | Admission and stalls, with the poll pause described below | 990122219 | 0 | 6.3 |
| | Admission and stalls | 52 | 0 | 6.5 |
| | All protocol changes | 77002 | 0 | 5.0 |
| | The same on 32 cores | 77001 | 0 | 4.6 |
| `nearly-full-rooftops` | Admission only, beside another lab run | 11 | A daemon exited | |
| | Admission and stalls, with the poll pause | 11 | 0 | 21.5 |
| | Admission and stalls | 11 | 2: four nodes had no locator after 30 s | 33.5 |
| | Also rebalancing | 11 | 1: the probe round above | 20.1 |
| | All changes | 77003 | 0 | 18.3 |
| `nearly-full-surge` | Without the drain and lab changes; the crowd took 15 s to start | 11 | 929 | 6.1 |
| | All changes | 11 | 0 | 25.0 |

## What failed

- **A pause between polls** of up to 50 ms, in proportion to the daemon's scheduling latency, together with postponed directory
  publications. On 8 modelled cores, a pause of up to 100 ms removed the violations of 2 in 4 partitions and cut a cold start from 24 to 16 s.
  Real daemons disagreed. Cold starts of 1,000 took 4.5 and 5.3 s without it, and 8.1 (under `perf`) and 7.4 s with it. Limits of 15 and
  8 ms gave 5.6 and 7.1 s. The build before all changes took 5.3 s.
- **A search for a level-1 slot within 4 groups** before founding a sibling that needs a path itself. It was slower in the two
  modelled crowds that settled without it: 27 s instead of 20 s, and over 31 s instead of 25 s.
- **Postponing a node's first publication** for up to 20 s instead of 5 s, since publications are about a fifth of the messages of
  a cold start. Four modelled starts took 22.2, 25.1, 15.6 and 18.4 s with it, and 21.7, 24.3, 16.9 and 18.2 s without.

## The timeout of a slot request

It was 9 s instead of 3 s for an adjacent destination and for a new group. It now grows with the round trip of the first link times
the length of the path. Simulated `small-networks-behind-slow-link.json`, 288 seeds:

| Timeout | Median, s | 240th, s | Failed |
|---|--:|--:|--:|
| The two special cases | 13.7 | 32.7 | 1 |
| 3 s | 13.5 | 34.2 | 1 |
| 3 s and 4 round trips | 13.3 | 35.1 | 2 |
| 3 s and 16 round trips (chosen) | 13.9 | 33.9 | 0 |

The differences are within the spread of the seeds.

## 2,500 + 1,200 daemons on one host

One run on 32 cores (seed 77004) settled, after a cold start of 56 s in which 11 networks were founded and 26 neighbors lost. The merge
then had a `reachable_s` of 0.23 and a `settled_s` of 3.8, and lost no packet.

The cold start violated two promises. 1,333 nodes had no locator after 30 s. The kernel's host-wide work queue took up to 15.5 s to
activate a locator while a third or more of the CPU time was idle, and 352 moves were abandoned.
There were also 3 violations of `group_connectivity`. In each, a node had entered a moving group, and removed
its locator under the old prefix before the kernel had activated the one under the new prefix. One node then had no locator. The other
still had one in a small network, but the large network had no route to that, probably because of the new admission rule.

### What delays an activation

We read `net/ipv6/addrconf.c` of Linux 6.12; the host ran 7.3. Every new address is tentative until `addrconf_dad_work` runs, on any
device and with `IFA_F_NODAD`. That work item also inserts the local route of an optimistic address. One worker serves the whole host
and takes the RTNL lock for each item, so a queue of daemons at that lock starves it. A lifetime refresh only rearms a timer, and
the tunnel devices have no link-local address.

Most of the time under the lock goes to notifications, because each walks the list of all netlink subscribers on the host.

| Under the lock, 3,700 daemons, from `perf` | Total, s |
|---|--:|
| Tunnel devices | 25 to 38 |
| Adding, deprecating and removing locators | 6 to 10 |
| Activating 9,754 link-local addresses | 4.5 to 8 |
| 9,754 neighbor entries | 2.4 to 6 |

### Defects

- **A first locator was replaced while it was tentative.** A node has one locator until that is active, and it took the preferred one.
  When its group switched, it exchanged them, and the kernel activated the old one while the daemon waited for the lock to remove it.
  A node now keeps the locator that may be active until a successor is, unless it expires or is revoked. The simulator's new
  `--max-activation-delay-s` did not reproduce this, because it applies an output in one instant. Unit tests cover it.
- **A reconciliation restarted an activation.** It took the missing local route of a tentative locator for a flushed one, and the
  notification of its own removal scheduled the next reconciliation. No test covers this, because a test cannot hold an address on `lo` tentative.
- **The lab started the daemons** without checking that the kernel's own link-local addresses were active.

### Runs

Seed 77004, 32 cores, one run each, all but the last under `perf`. Other jobs used 5 to 24 cores except where stated, and a walk of
the subscribers took up to twice as long beside them. The rows therefore show which phase changed, and not each change's gain.

| Change, cumulative | Interfaces up, s | Networks founded | Moves abandoned | Cold start, s |
|---|--:|--:|--:|--:|
| None | 20 | 100 | 914 | over 70 |
| The three defects | 8 | 14 | 37 | 54 |
| Tunnel devices wait for 5 idle probes of the lock, for up to 200 times the delay of the first interface | 8 | 11 | 222 | 55 |
| The same for up to 90 s | 12 | 20 | 96 | over 50 |
| A founder waits for an idle lock, for up to 15 s | 15, 16 | 2, 21 | 0, 1 | over 50, twice |
| The same on an idle host | 10 | 2 | 0 | 31.2 |
| Neighbor entries wait for the first locator; a founder probes continuously, for up to 20 s | 6 | 2 | 387 | over 45 |
| Retirements and tunnel devices wait while wakeups are late | 8 | 3 | 0 | 36.3 |
| The winner of an election waits only 2 s, and a retirement 9 s; the whole case on an idle host | | | | 29.5 |

Only the last run held every promise, and it has no margin. Only the first violated `group_connectivity`. In the runs of 31.2 and 36.3 s,
the small island's joins kept the lock busy, so the large island founded its network only at the timeout. It then needed 16 s.
In the run with 387 abandoned moves, 974 level-2 identities retired within 22 s, in which routes were written 115,000 times.

| Failed | Result |
|---|---|
| Using the kernel's link-local address | Each daemon saw a fast first interface and created its tunnel devices at once, and all 3,700 founded networks. We did not repeat it with another trigger; it also needs a fallback for equal MAC addresses |
| Route batches of 4 times the neighbor's scheduling delay | 1,000 daemons on 8 cores of a busy host: 13.7 and 13.1 s, against 11.0 and 14.3 s. 11% fewer packets |
| Sending an improvement that keeps its next hop only every 500 ms | 15.4 and 12.1 s |
| `SCHED_BATCH` for the lab | 7.9 and 13.2 s |

The fixed limits of 90 and 240 s for the tunnel devices broke the audit's stable address rule (seed 62303). One node restarted beside
2,400 running daemons, needed 53 ms for its first interface, and had no stable address 61 s later. The limits are now proportional to that
delay, and unchanged from 1 s on. The start of 3,700 was not measured again.

Six labs of 1,000 that set up their namespaces at the same time all ended within 16 s of each other, 10 minutes after the first began. In each,
a daemon had received SIGKILL, as from its guard against a stalled address installation. Two labs that started one after the other passed.

## Two suspected regressions

After these changes, one cold start of 1,000 took 3.8 s instead of 2.0 s, and one merge of 680 + 320 settled in 0.75 s instead of 0.45 s.
We suspected the founder's wait for the lock. Neither difference appeared when old and new ran alternately on an idle 32-core machine.
The new build was the first version of the experiment below, with the experiment switched off.

| 680 + 320, seeds 9101 to 9103 | Old (`ece7dd2`) | New |
|---|---|---|
| `cold_start_s` | 2.11, 4.70, 2.17 | 2.00, 2.06, 1.92 |
| Second network founded, s | 1.5, 1.3, 1.4 | 1.6, 1.6, 1.4 |
| `settled_s` | 0.54, 0.46, 0.43 | 0.43, 1.01, 0.42 |
| Of that, after Attach | 0.29, 0.18, 0.18 | 0.18, 0.15, 0.18 |

In the merge of 1.01 s, the two slot requests took 0.47 and 0.29 s instead of 0.07 s each. That fits retransmissions over the bridge, which
loses 5%, but we took no capture. Three seeds cannot show whether such runs have become more frequent.
Two cold starts of a single mesh of 1,000 took 3.35 and 3.10 s at `c3332ed`, with 90% of the nodes addressed after 2.1 s.

## A deferred subscription, which failed

Every notification walks all subscribers of the host, so a mass start is quadratic. In the commit "Defer the rtnetlink subscription during a mass start",
a daemon with a slow start polled for activations instead. It subscribed when it created its tunnel devices, or 5 s after its first locator. The next commit reverts it.

| Idle 32-core machine | Cold start of 1,000, s | Of 2,500 + 1,200, s | Networks that those founded |
|---|---|---|--:|
| Subscribed at once, 680 + 320 | 2.0, 2.1, 1.9 | | |
| Deferred, with a dump of all tables each second | 6.2, 8.5, 4.1 | Over 70, three times | 3,700 |
| Subscribed at once (`c3332ed`), one mesh | 3.4, 3.1 | 23.2 | 2 |
| Deferred, with a route dump only | 2.8, 10.8 | Over 50 | 3,674 |

In the last row, half of all interfaces were up after 0.7 s instead of 3.3 s, so the saving is real. The last came up after 53 s instead of 5.6 s,
with two thirds of the CPU time idle for the first 20 s. The likely cause is the one that defeated the kernel's link-local addresses: the tunnel timer takes a fast
first interface for an idle host, and the devices then hold the lock. We did not profile it. Any faster start needs another trigger for the tunnel devices first.

The run of 23.2 s (seed 9204) is the only one with the proportional tunnel limits. Half of its nodes had a locator after 9.8 s. It installed 6,894 locators and
wrote 219,000 routes. Its islands then merged over a filled bridge of 64 kbit/s with 10% loss, in 3.3 s and without a lost flow packet in the 30 s of the scenario.
Control traffic peaked at 25.8% of the bridge, above the target of 20%.

## Open

- 3,700 daemons saturate 32 cores while they join, and a node still goes through about two locators.
- Their tunnel devices take minutes to create at the rate that leaves the lock free.
- The nearly full cases settle in 18 to 25 s on 8 cores, which is close to the 30 s of route convergence. More siblings compete
  than there are free level-2 slots. Each parent surveys the mesh until the last slot is taken, and only then do the waiting nodes get paths.
  A search that follows the `full_levels` of the slot tables down from the root would need no surveys. It was not built.
- In one such run, a few fast links were paced at 25 kbit/s, with 4 to 8 kB queued.
- The cold start is no faster. The profile of a mass merge is flat: 55% of the daemons' time is in the kernel, and 11% goes to the
  host-wide list of netlink subscribers, which each route write walks.
- In 3 of the 8 cold starts of 1,000 above without the deferred subscription, the last tenth of the nodes got a locator 1 to 3 s after the rest. See [cold-start-stalls.md](cold-start-stalls.md).

## Five seeds of the reference merge on one host

Commits f142fa0 and 22c7b12 ran alternately on one 32-core virtual machine. Pairs are old and new. No run lost a packet, and the only
violations were those of the four cold starts above 30 s. Other tenants of the host probably caused those; we did not repeat them.

| Seed | Wait for the host's processors, s | Cold start, s | `reachable_s` | `settled_s` | Bridge, kB |
|--:|--:|--:|--:|--:|--:|
| 88001 | 2, 19 | 15.5, 22.2 | 0.19, 0.20 | 1.7, 2.2 | 13, 20 |
| 88002 | 4, 980 | 17.9, 55.1 | 0.20, 1.62 | 2.6, 4.8 | 28, 22 |
| 88003 | 429, 200 | 35.4, 31.3 | 0.39, 0.19 | 3.3, 2.9 | 16, 15 |
| 88004 | 212, 1 | 30.6, 21.7 | 0.23, 0.20 | 3.4, 1.8 | 22, 14 |
| 88005 | 13, 23 | 22.3, 23.8 | 0.23, 0.22 | 2.1, 2.5 | 15, 19 |

The new commit was slower in both undisturbed pairs, which are too few to show a regression.

## The lab takes over

The lock probes, the overload reports, the postponed neighbor entries and the delayed tunnel set-up served only hosts that run
thousands of daemons, and are deleted. The largest cost under the lock was the creation of the tunnel devices, so the lab now creates
those before it starts a large mesh. The daemon adopts them, as after a restart. Meshes that one kernel cannot carry run on several hosts.
