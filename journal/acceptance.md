# Acceptance cases

## Problem

Many targets concern something that a scenario file cannot name: the coordinator that the daemons elect, the node
that a migration path moves, the links inside a group of level 3. Real runs of 1,000 daemons are also slow and noisy,
so each case had to be debuggable in the simulator.

## Options

| Option | Verdict |
|---|---|
| Run once, read the groups, write a scenario, run again | Only the simulator repeats itself, and each further fault needs another run |
| The campaign's fault injector, and a second one for the lab | Every case twice, in two languages |
| Step the simulator from outside, and derive the state from the record that both runners write | Chosen. It took one option, `--interactive`, and each simulated trial leaves an exact replay file |

## Defects found

All figures in this table are simulated.

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| `route_convergence` failed for all 20 nodes admitted after exhaustion | A first locator was installed before it was routed, here 50 s after the last event | A refused node announces and confirms first | 20 violations to 0 |
| A split with an outside path renumbered in 4.2 s, but was unsettled until 14.2 s | A leftover identity kept the old groups, and left them after 5 s at each level in turn | The timeout counts from the group's failure | 0.3 s per level |
| A coordinator's term rose every 1.5 s without end | Two nodes each saw the other at the center of their own path tree | A node that gets the role back keeps it | Not measured alone |
| Groups moved a second time, 6 s after a split | Nodes that rejoined through a sibling counted as both reachable and lost | Compare with the total at the split | Not measured alone |
| Four splits took 1,000 nodes from 4 levels to 6, and one repair took 18 s | The newcomer waited for the slot of a group that had moved, which an absent holder kept from being released. Each reservation timeout caused another division | Above level 1, the newcomer's half moves | Slowest repair with an outside path, seeds 1 to 3: from 11.1, 11.8 and 18.0 s to 8.1, 6.1 and 10.8 s |
| 15 nodes kept the prefix and 17 renumbered, in 2 of 20 seeds | The minority verdict came after 6 s and lapsed after 20 s, just before the 14 s repair delay ended | It lasts until half of the nodes are back | 0 of 20 |
| Two SIGTERMs cost a group of four its quorum, in 2 of 20 seeds | The shrinking committee removed a healthy voter and kept one that had exited | Departing voters go first | 0 of 20 |

Split repairs also drain for 0.5 s instead of 2 s, which shortened the slowest repair after a single failure from 22.6
to 21.1 s.

## Mistakes in the cases

- Two cut vertices next to the same group: after the first had moved, its neighbor was a border node too, and moved
  instead of the second in 8 of 20 copies. Each cut vertex now has a group of its own with one free slot.
- We expected a nearly full space to force long paths and group moves at two levels. On a graph with hubs, most groups
  are adjacent and paths have 2 or 3 moves. Only level-1 groups moved. The targets are now spread over three cases.
- A split counted as repaired only when no node moved anywhere, and when no node of the smaller part was in the group.
  The first condition timed unrelated moves, and the second never held when migrations reconnected the group. The
  case now uses the checker's definitions, and the checker verifies that no smaller part keeps the prefix.

## The host

The lab runs shared 32 cores with other work, at load averages of 90 to 400.

- A 32-node run showed joins of 6 s and lost routes. Daemons of two separate meshes had stopped for the same 6 s,
  most likely on the kernel's RTNL lock. The lab now measures that wait, and has seen up to 8.3 s.
- Four cold starts of 1,000 daemons took 20 to 56 s, with 27 to 186 violations per run, and a daemon in a fifth run was
  ended by SIGKILL. Those that we read arose during the start, except for 3 lost probe rounds. The lab cases now start
  their initial mesh in batches of 64. That avoids the problem and does not solve it: `cold-*` still starts all at once.

## Open

- `silent-splits`: detecting the cut of an idle link takes up to 5.8 s of the 10 s. A smaller part that has the
  coordinator also waits 6 s before it gives up, since it does not hand the committee over.
- `nearly-full-at-hubs`: each new group at a hub needs its own migration path, and they run nearly in sequence.
- `nearly-full-rooftops` at 1,063 + 319 nodes reached time 0 only after 31.8 s, and we stopped it after 12 minutes and 43
  simulated seconds. By then 261 newcomers had joined, through 162 paths and 260 conflicts.
- `single-failures`: all 8 instances that we listed followed the power loss of a node that left 6 or more fragments.
- 4 of 320 small simulated trials violated `group_connectivity`: a bystander's walk stayed broken for over 1 s during a
  split repair (3), and a node lost both its locators 17 s after a coordinator was killed (1). The causes are not traced.

## Failed runs with 1,000 real daemons after route aggregation

| Case | Host | Result | Other runs |
|---|---|---|---|
| `nearly-full-rooftops`, `nearly-full-surge` | 8 cores, one prober thread | 785 and 1,796 violations, mostly unanswered probes | Not repeated on 8 cores |
| `nearly-full-rooftops` | 32 cores, a 10 s RTNL stall | 4,409 violations; unsettled | The same seed on a quieter host: none, 2.3 s |
| `aimed-faults` | 8 cores | The initial mesh collapsed | Passed on 32 cores |
| `aimed-faults` | 32 cores | A daemon ended with SIGKILL, probably paused while it installed a locator | Passed with a new seed, after the lab learned to restart such a daemon |
| `bypass` | 8 cores | A chain booted as two groups, so the case did not start | Passed with a new seed |
| `splits` | 8 cores | 124 nodes founded networks within 3 s; 1 violation | Founding now waits for a reachable network: 1-3 founders instead of 2-8 in six simulated replays |
| `splits` | 8 cores, after that change | 592 nodes renumbered and 408 kept the prefix | Not traced |
| `partition` | 8 cores | 149 violations, 65 s | Two earlier runs passed, in 10 and 22 s |

## Runs after the census

1,000 real daemons each, on 24 cores, with up to three runs and a simulation at once.

| Case | Outcome |
|---|---|
| `aimed-faults`, seed 415164099 | 24,733 violations and no duplicate. Deleting another run's namespaces held the RTNL lock for 33 s, against a lease of 20 s. Every node founded a network, and 91 remained 100 s later, at 15,000 route writes a second. A simulated pause of all nodes for 33 s settles in 4.8 s, so the shared kernel probably limits the recovery |
| `single-failures` | Ended in the same stall: a daemon killed itself, as it does after 15 s in an address change. Not repeated |
| `restarts`, seed 3816644820 | 3 violations, from a real defect. A rebooted hub has another link-local address, so its leaves had not yet lost the old daemon when they met the new one, and listed no groups. It was taken for a detour. The simulator keeps the address, so it could not show this |
| `reference-slow-merge`, 12 machines | 3 of 5 lost 1.0-1.6%, although 18 smaller runs had lost at most 0.2%. The loss began 15 to 21 s after link-up. A steeper limit on directory messages was within the noise in one small run, and doubled the time of a first lookup, so it was dropped |

Campaign seeds 4138, 4552 and 7217 were false alarms of the checker, and 1800 and 6348 led to changes in the daemon.

## Results on ideal links, before suspicion, exports and the hold

Real daemons of earlier versions at size 1,000, one run each with a fresh seed, on 16 to 32 cores of a shared host or on 8 where marked. Most runs ended
after 35 stable seconds, which is too early for the end conditions. Missed targets are bold. No crowd lost a packet or a probe round.

| Crowd | Settled, s | Join p50, p99 and maximum, s | Longest path | Levels with group moves | Conflicts |
|---|--:|--:|--:|--:|--:|
| `crowd-at-hubs` | 2.4 from the first start | 0.1, 0.5, 0.6 | | | |
| `crowd-scattered` | 3.1 from the first start | 0.2, 1.2, 1.7 | | | |
| `half-full-at-hubs`, 8 cores | 2.7 | 1.2, 2.5, 2.7 | | 2 | |
| `nearly-full-at-hubs` | 6.7 | 0.1, 7.0, 7.1 | 2 | 1 | 39 |
| `nearly-full-scattered`, 8 cores | 5.7 | 1.6, 6.7, 7.7 | 2 | 1 | 80 |
| `nearly-full-rooftops`, 8 cores | **18.3** | 1.2, 20.1, 20.5 | | | |
| `nearly-full-surge` | 9.6; **25.0** on 8 cores | 1.2, 11.2, 14.7 | 3 | 2 | 59 |

The hosts needed 2.0 to 6.5 s to start each crowd.

| Case | Result |
|---|---|
| `exhaustion`, 8 cores | 20 of 20 refused, and admitted 54 s after the departures, with a 20 s lease |
| `bypass`, `mutual-bypass`, `cut-bypass`, 8 cores | 60 of 60 correct; retirement in 0.4 s; no loss |
| `aimed-faults` | 12 of 12 hit; no reservation or move left |
| `splits` | With an outside path 3.9 s at worst, without 15.3 s |
| `silent-splits` | 7.0 s and 21.0 s. Beside other trials, the same seed took **13.0 s** and 47.8 s |
| `single-failures`, 16 cores | The largest part renumbered in **2 of 100**, both power losses after which it had no majority. The longest repair took 22 s |
| `partition` | Settled in 4.8 s |
| `three-islands`, `flapping-bridge`, `power-loss` | Settled in 4.5 s, 1.1 s and 6.6 s |
| `restarts` | All 7 kinds of storage; slowest reclaim 0.4 s |

At size 32 and commit `329cb79` or just before, **7 of 1,200 simulated runs** of the two split cases missed the 10 s with an outside path, by at most 0.8 s.

Run lab trials of this size one at a time. While the kernel deleted the namespaces of one, daemons of others received SIGKILL, probably from their own
stall guard, and a `partition` trial left 61 nodes unaddressed at 30 s. Beside two other trials, the lab's relay stalled for 12 s, and `aimed-faults` had two loops.

After a power loss, a node with intact state gets a new locator, because its old slot is still leased.

Simulated hierarchies, cold / grown, with one seed. No node was unaddressed and no identity redundant.

| Graph | Nodes | Mean kernel routes | Stretch | Identities, % |
|---|--:|--:|--:|--:|
| Freifunk Leipzig | 210 | 12.3 / 10.4 | 1.06 / 1.04 | **7.1** / 1.0 |
| NYC Mesh | 938 | 6.6 / 5.8 | 1.08 / 1.11 | 3.3 / 1.4 |
| Freifunk Aachen | 1,972 | 9.9 / 10.8 | 1.09 / 1.15 | 2.2 / 1.0 |
| A guifi.net zone | 2,788 | 3.2 / 2.8 | 1.05 / 1.06 | 2.5 / 0.9 |

Of 40 further cold starts of Leipzig, the median had 1.7% identities, and **7 had more than 5%**.

## The first full run on radio links

The figures in docs/acceptance.md are those of commit 13e1e9e, simulated with seed 1. Two cases assume ideal links, and we left their workload unchanged:

- The crowd cases give each flow 400 packets/s. Flows 901 to 525 and 744 to 525 end on a link of 1,000 kbit/s, and lose 7% also outside migrations.
- `cut-bypass` assumes that no flow uses the bypass. With airtime costs, it is the cheaper path in 4 of 20 copies.
  No protocol avoids loss on a link that is cut silently, and the flows also revealed the cut that was to stay undetected. The links of the ring
  later got one rate and delay. With the same limit, a seed that had lost 251 packets and five more seeds lost none.

`nearly-full-rooftops` is a real miss, and new: with real daemons it had settled after 18 s. Its joins now end at the 27 s limit by founding networks,
which then do not merge into the nearly full one. We did not trace why the migration paths stop, nor its flow loss.
