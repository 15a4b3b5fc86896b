# An independent check of the promises

## Problem

The lab and the simulator share one checker, so an error in it hides a violation from both. `tests/audit` is a second
recorder and judge that shares no code with them. Its README lists the promises and rules.

## Design

| Question | Choice | Why |
|---|---|---|
| Order of kernel events | One netlink socket for all namespaces | The order is exact, so uniqueness needs no tolerance. A busy kernel reports a new address late (up to 41 s), so a locator also counts from its log line |
| Which loss is outage | Only on pairs whose path or group a fault touched | A blanket exemption leaves split repairs unchecked |
| Starved host or bug | Measure run queue delay and the kernel's time to activate an address | Load average says little: at load 312 no daemon waited over 0.3 s for a CPU, but the RTNL lock stalled for 8 s. Polling the control socket was rejected, because it wakes the event loop and would hide a missed deadline |
| Time budget | Six runs in parallel | 4 min 33 s to 4 min 39 s; 5 min 33 s at load 732 |

Errors of the first version, each of which looked like a product bug:

- A node joined a group through a paused neighbor. The daemons shared the shell's process group, and got SIGCONT when it was orphaned.
- A new node counted as routed before it had a locator, because it can already send from its stable address.
- A packet reached the wrong node. It was delayed by 1.3 s, and its locator had been released and granted again meanwhile.
  The rule now requires that the receiver holds the locator. Packets between a clone and its origin are exempt too.
- A daemon that was paused while it installed a locator killed itself, as documented. The recorder now restarts it.

Walks every 100 ms missed finding 1 below, which only two lost packets revealed. The rule `route_change` now checks each write.

## Results

37 runs of 30 to 150 nodes, at six commits from 8f1e358 on, on a shared host with 32 cores and peak loads of 144 to 732.
No locator or prefix was ever duplicated, in 15,355 installations. The longest split lasted 51.8 s, during a kernel stall.
No smaller part kept a prefix (1,064 checks). Every run met a kernel stall of at least 6 s, so most runs with 10 s leases
have `starved` findings and do not establish the time limits.

| | Finding | Cause | Outcome |
|---|---|---|---|
| 1 | In a merge with default settings and no fault, movers dropped packets for 12 to 45 ms | A batch of routes was written in prefix order, so a group's `unreachable` route preceded its children. The simulator applies a batch atomically | Addressed in 6f84468 |
| 2 | Two connected nodes still had one stable address 127 s after a partition healed (3 runs) | The only clone search ran during the partition | Addressed in 947faa2 |
| 3 | A mover preferred a locator that the kernel had not activated | The wait for activation ended after 1 s, and blocked the event loop twice | Addressed in 6f84468 |
| 4 | Replies to a clone reached its origin for 3 s | A node without a locator sent to locators from its stable address | Addressed: such packets are refused |
| 5 | The kernel removed expired locators up to 32 s late; the reuse margin is 30 s | Address operations stalled for 41 s on the whole host. No duplicate resulted | Open: uniqueness assumes at most 15 s |

Six more runs at 9b63f05 (`--seed 11`, 5 min 7 s) met a load of 621 and kernel stalls of 26 s. They had no duplicate,
misdelivery or lasting clone, 232 `starved` findings and two violations of `traffic_continuity` with one cause: a node lost
its 10 s lease in a stall of 7.8 s, and then needed 8.9 s to rejoin. Why its first join request failed is not known.
Findings 1 and 3 still need confirmation on an idle host.

## Review of the project's checker

Each case is a record of 4 to 6 nodes that violates the specification and that `vento-check` passed at 8f1e358.

| Record | Cause |
|---|---|
| One locator on two nodes for 3 s, with `uncertainty_s` 2 | The uncertainty is the recorder's longest delay in the whole run, and `inconclusive` passes |
| A mover answers no probe; a walk inside a group fails for 27 s. An unconnected node was killed before | Any fault suspends these checks everywhere, for 30 s and 60 s. Without the kill, both records fail |
| A part of one node keeps the prefix, and the part of four renumbers | It is only the metric `larger_part_renumbered_count` |
| A split lasts 110 s | A second split of the group restarts the clock of the first |
| 9% loss in one of ten migrations | Loss is pooled over all migration windows. The independent judge pooled it too |
| 100% loss during a move, 23 s after the flow had recovered from a fault | Outage lasts 30 s regardless of recovery. The independent judge does the same |

The checker also accepts a broken walk for 1 s, which hides finding 1. The lab sends mover probes only from nodes that
prefer the mover's network. Since aca2d66 all six records fail. 97cb6ac widens one exemption: outage counts from the restart
of a flow's stopped end. That agrees with the specification, because the end was outside the true graph.

### Membership of a node with a logged locator

After a failing run, 7b8f428 made a node a group member between the log line of a locator and its installation.
The old verdict was a false alarm: the daemon logged the end of an identity before the kernel had the locator that
replaced it, although the node forwarded throughout. The new check was not as strict. A locator that was logged and never
installed made the node a member for ever, and a record in which that node disconnected the group 95 s later passed.
The false alarm also remained if no other entry followed the log line.

21aa635 reverted the change, and delays the daemon's log line instead. That is as strict as the original. The false alarm
still occurred when the kernel took over 1 s to activate the locator (finding 3).

## Reruns on idle machines

Four audits of six runs each ran on idle 8-core machines, two at `30ac4eb` and two at `9fc93de`, after the last protocol change.
No finding was attributed to starvation. One audit passed. The other three had 5 findings in all, each of the rule
`group_connectivity.route_change`: after a route change, a node briefly had no route to one other node. All came at
39-40 s of the run. The likely cause is that a first locator is preferred before a wave confirms its route.

Twelve runs at 557f33a that ended at 45 s (seeds 4300-4302, 4310-4312, 4320-4322 and 4330-4332) had one similar finding.
A joining node, still without a locator, changed its next hop 9 ms after another node had installed its first locator.
That locator's route reached the end of the new path 8 ms later. No promise covers this, because a join has 30 s to converge.
The rule can still report it if the node has no next hop at all. The five older records were not examined.

## Stricter rules after aggregation and detours

The judge's longest-prefix match needed no change for [aggregated routes](route-aggregation.md). In the audit of seed 4101,
its walk at the time of sending predicted the arrival or loss of 719,168 of 719,400 requests. All but two of the others
were sent in or just after a phase with faults. Three rules were too weak, and changed in 557f33a:

| Rule | Weakness | Now |
|---|---|---|
| `route_change` | It required only a next hop, which an aggregate almost always supplies | The whole walk must arrive after every write |
| `split_repair` | A detour stopped the clock, although no node was renumbered | `renumbering` has a second clock that ignores detours |
| `migration_loss` | It pooled all migrations | It judges each migration period |

The new rules raised two false alarms. One is the join above, so a locator's first second after a join keeps the former
check (f9c1a94). In the other, an identity from one split counted as a detour of the next. The first diagnosis, a returning
identity, was wrong; 259d246 tracks each split separately. f5f1790 keeps a failed detour node on its detour.
No rule is weaker than before 557f33a.

## Audits with the stricter rules

Each audit has six runs and 396 daemons, on one host with 32 cores. This is every audit that ran; none was repeated.
None had a duplicate, a misdelivery or a crash.

| Commit | `--seed` | Longest kernel stall | Exit status | Findings |
|---|--:|--:|--:|---|
| 29d713a | 4101 | 6.2 s | 2 | 16 `starved` (17 under the stricter rules): packet loss around two stalls |
| 557f33a | 4201 | 3.8 s | 2 | 2 `starved`: a shutdown of 3.7 s, and the false alarm of `renumbering` |
| 00f1d8b | 4401 | 5.5 s | 2 | 1 `starved`: a route was absent for 0.2 ms at the end of a stall |
| 4ac62b5 | 7301 | 0.15 s | 1 | 2 violations of `renumbering` |
| 4ac62b5 | 8801 | 0.21 s | 0 | None |
| a516abd | 9501 | 18.7 s | 2 | 151 `starved`: lost locators, routes and packets. It shared the host with other runs, at a load of 629 |
| 21254ed | 6101 | 0.29 s | 1 | 1 violation of `smaller_part` |

Both violations of `renumbering` have one cause, which is not fixed. A restarted node enters its neighbors' groups as an ordinary identity.
If that connects the parts of a split group, the group no longer looks failed, and no part is evicted. It stays routable.
In `small-bursts-7303` the node had been on a detour. In `default-bursts-7301` it had not, so it logged no `detour` event,
and the rule in `vento-check` would not apply to it.

The violation of `smaller_part`, in `default-bursts-6101`, is not fixed either. In a burst of faults, a part of 20 nodes left
its group, and a part of 5 kept it. Four of the five began to move out at 122.1 s, but only two got new locators, at 125.6 s.
By then the larger part was leaving, and one of the five had become the coordinator. Three never renumbered.
Why their moves did not complete was not traced. Routes converged and no locator was duplicated.

## Review of changes to tests

The reviewer, a model, wrote none of these changes. "Record" means a constructed record of 3 to 5 nodes.

| Change | Judgement |
|---|---|
| 917214e, status 2 on an overloaded host | Too wide: it relabeled records with a duplicate of 190 s, and with an unrepaired split and one late probe. Both stay violations since 63e6a28 |
| Detours (b5ef262), with an unchanged checker | A record with a detour and no renumbering passed. It fails since 00f1d8b, which relies on the daemon's `detour` event. `split_repair_max_s` still ends at the detour |
| Skip after a netlink stall in `tests/mesh` | Too wide: one stall of 1 s hid every failure but a duplicate. Removed in 7f13879 |
| 674967a, parts sized by preferred locators | Correct. Records in which the smaller part keeps the prefix fail, also if the larger part has announced new locators |
| `was_connected` (21aa635) | Correct, and limited to `may_exhaust`. Records with 40 s of loss, or with loss after a first delivery, fail |
| a798649, clock correction and probe pacing | Correct. A record with a 100 ms duplicate behind a clock offset of 300 ms fails. The default probe rate is unchanged |
| 696004f, a fault hits a probe in flight | Correct: it needs working walks in both directions and a fault on them |
| The split cases' repaired condition (b4790b9, 3f2a4a7, c31c8d8) | Nodes may rightly rejoin a group that migrations reconnected, and detours do not count. But it accepted a renumbered larger part, and healed the cut before the checker's deadline. 2e18e7f closed that gap and revealed wrong evictions, addressed in 6c00b52 |
| c31c8d8, other cuts for each seed | The same kinds of split and limits. Its times are not comparable with earlier ones |
| da48551, a looping packet is dropped at once | The old burst of 128 copies was unrealistic, and the packet still counts as lost. The model now omits the load that real loops put on slow links |
| 6f147dc, ageing workload | Stricter in checking convergence daily, easier in having 2 parts per split instead of hundreds. Its results do not cover `--fragmenting-splits` |
| 53b553f, a pending locator is logged as an identity | Correct: the node forwards meanwhile, and the entry ends at activation |
| 8851632 and a63dee0 in the independent judge | Correct. Both only relabel a finding as `starved`, which is no pass; the second needs SIGKILL and a stall of 15 s |
| 5d291f3, a stopped node leaves its detour | Rejected: it hid the defect above, and a record without renumbering passed. Reverted in 96529a4 |
| cccc334 and bdf0e86, a healed split ends a detour's deadline | Correct, but without unit tests |
| 9142a1f, the lab waits for link queues at the end | Correct: queued packets were counted as lost, and dropped ones still are |
| 1b60a36, another group migration experiment | Correct: the old one often moved no group. The assertions are unchanged |
| 1b5dd25, the reservation conflict test | Correct: priority by age no longer exists, and exclusion and expiry are still asserted |
| 658cac5, the split cases compare locators | Correct: a part that takes the group ID to a new network has renumbered |
| e47b15e, the lab restarts a daemon that died while paused | Correct: only after SIGKILL, which is how a daemon ends itself, and recorded as `kill` and `start`. It cannot tell who sent the signal |
| cf1410f, 69d6a47, 6d49aa1, 5eb000a, and unit tests adapted to new interfaces | As strict or stricter |

## Review of changes to tests since 68663b8

The reviewer, a model, wrote none of these changes. It compared the old and the new `vento-check` on 24 constructed
records with detours.

| Change | Judgement |
|---|---|
| 7e87a7c, any identity that enters a split group is a detour | Stricter, but a node that had once failed as a member was exempt for ever. A record in which it connected a split 117 s after a pause passed. It fails since b168339 |
| 97f418b, only pairs from different parts count | Correct for a second cut behind an existing detour, which never disconnects the group. With the exemption above, it passed a record that the old checker failed; b168339 closed that too |
| 02ba34d, a locator in the group ends a detour | Correct: migrations may reconnect a group. A record in which two detour nodes join and leave in turn now passes. It fails if only one joins |
| a2c48aa, parts heal in pairs | Correct: a third part that heals does not excuse the other two. But it forgot a holder that removed and added the same locator. That record fails again since b168339 |
| b168339, an absent holder suspends the clock | Stricter. Before, a pause or restart of the smaller part ended the deadline, also in the old checker |
| 7d3c3e7, overlaps are judged by order and delay | Correct: the specification makes an overlap within the uncertainty inconclusive. See below |
| 121a541 and 07ba378, rules for babeld and Yggdrasil | They depend on the daemon's name, and cannot apply to Vento. `first_reachable_s` ignores later interruptions, so it is no substitute for `reachable_s` |
| d27a776, 8053c32 and 1b41064, settings of the peers | The larger queue, the staggered start and the early end apply only to peers. Vento's scenarios and durations are unchanged |
| 577454d, the unattended benchmark | Its test is stricter. The figures of a run with status 2 now enter the table, where they ranked as the worst; the run still counts as not passed. The reference merge is no longer a default case |
| 0f1a672, a worker handles all buffered commands | Correct: no verdict changes, and probes use the current locators |
| 8eba78b and ab10cee, parallel mover probes and daily stretch | The same probes and random draws |
| Unit tests of the evictor and the split detector | Rewritten for the census. The removed cases tested presence reports, confirmed detours and eviction targets, which are no longer in these interfaces |
| All other changes | New tests or refactoring. No skip, and no changed limit or seed |

The independent judge had both gaps that b168339 closed. c4e74ab closes them, with three planted errors that the former
judge passed. The three kept records of failed runs have the same findings as before.

The uniqueness check got 5,000 random histories of 3 nodes, with known overlaps and recorder stalls of up to 1.9 s:

| Truth | Order of the record | `violated` | `inconclusive` | `held` |
|---|---|--:|--:|--:|
| Overlap | Exact | 1,182 | 2 | 0 |
| Overlap | Per node | 759 | 36 | 1 |
| None | Exact | 0 | 20 | 1,865 |
| None | Per node | 2 | 162 | 971 |

With exact order, every duplicate locator was a violation. In the missed overlap, one node had one prefix in two groups
for about 0.1 s inside a stall. In both false alarms, a node logged a new group for a locator whose removal the recorder
had not yet read. The old checker makes the same three errors; they remain.

Changes that arrived during the review:

| Change | Judgement |
|---|---|
| 82cd89e, outage in the largest part once an outside path appears | A wider exemption, for the same cause as before: packets can be misrouted into the other part. Records with loss and no outside path fail, also after an unrelated operation or after one of two parts has healed |
| 084e0b4, a smaller part gives up only the larger part's prefixes | Correct. Records in which it keeps the shared prefix fail, also during a move of the group |
| 9f88d33 and 7c2dce0, CPU shares and dialing | Only for babeld and Yggdrasil |
| 0cb8c1b, the drain time test | The same total time, and a new case for a stall |
| f304935, the division timeout test | It follows the protocol's limit, which rose from 30 s to 90 s. No limit of a promise changed |

## Audits after the census-based split repair

This is every audit that ran, on one shared host with 32 cores. None had a duplicate locator or prefix, or a crash.

| Commit | `--seed` | Profiles | Longest kernel stall | Exit status | Findings |
|---|--:|---|--:|--:|---|
| bda7e6f | 6101 | `default-bursts` | 3.8 s | 0 | None |
| c4e74ab | 10401 | `default-expiry` | 15.7 s | 0 | None |
| 466f6d0 | 6101 | All six | 15.7 s, at the start | 0 | None |
| 9f88d33 | 7301 | All six | 1.7 s | 0 | None |
| 9f88d33 | 10501 | `default-churn`, `small-bursts` | 0.46 s | 1 | 1 violation of `smaller_part` |
| bfd5b38 | 10301 | All six | 0.96 s | 1 | 1 violation of `delivery` |

Seeds 6101 and 7301 failed before. A seed does not fix IDs or timing, so one pass of each does not prove the fixes.

The violation in `small-bursts-10502` is a false alarm. A cut divided a group into two parts of 2 nodes. One node left its part,
which made that part the smaller at the next operation. The remaining node took the group ID to a new prefix, and removed its old
locator 5.4 s after the cut. The rule compares group IDs, but should compare prefixes. It is unchanged, because that
relaxation needs a reviewer other than its author.

In `small-churn-10306`, six replies for node 4 reached node 14. Node 4 had been stopped for 56 s, far beyond its lease, and the
recorder sent requests from it. They arrived, presumably with the remaining stable address as their source; the record has no
source addresses. About 1 s later, node 14 restarted with a clone of node 4's state, took that stable address, and received the delayed replies.
The rule exempts clones, but only those that exist when the request is sent. It is unchanged.
The cause is a defect, the rest of finding 4: only a running daemon adds the rule that drops such packets
(`IngressFilter::set_has_locator`), so it is absent when the locator expires after the daemon has stopped. It is not fixed.

## Review of changes to tests since 084e0b4

The reviewer, a model, wrote none of these changes and no product code. Two of them follow from the findings above:
e46c962 changes the rule `smaller_part`, and 3314794 addresses the packets from a stopped node.

| Change | Judgement |
|---|---|
| e46c962, `smaller_part` compares prefixes | Correct. Judged again, `small-bursts-10502` has no finding, and the failed `default-bursts-6101` keeps its violation. All 35 planted errors are still found. Records also fail if the smaller part adds a new prefix but keeps the old one, or takes another position in the old one |
| 340106b, the smaller part of an earlier split is not a larger part | Not as strict; see below. It has a regression seed, but no unit test |
| f304935, the limit in `division_test.cpp` | As strict: it asserts that the division is pending until the protocol's timeout, and fails then. That timeout rose from 30 s to 90 s. The 60 s limit for a split is unchanged |
| 3314794, an `identities` entry in a correct record of the judge's tests | Correct: it ends an identity that the moves made redundant. No rule changed |
| All other changes, up to beba963 | New tests. No skip, and no changed limit or seed |

The old and the new `vento-check` judged seven constructed records. Each has one group, cut at 10 s and, in five records, again at 15 s.

| Sizes of the parts | Outcome | Old | New |
|---|---|---|---|
| 2, 3 | The 2 renumber | Passes | Passes |
| 2, 3 | The 2 keep the prefix | Fails | Fails |
| 1, 6, then 1, 4, 2 | The 2 keep the prefix | Fails | Fails |
| 3, 4, then 3, 2, 2 | Two parts keep the prefix | Fails | Fails |
| 3, 4, then 3, 2, 2 | The 3 renumber at 80 s | Fails | Fails |
| 3, 4, then 3, 2, 2 | The 3 and one part of 2 renumber in time | Fails | Passes, as intended |
| 4, 5, then 4, 3, 2 | The 4 and the 3 renumber; the 2 keep the prefix | Fails | **Passes, wrongly** |

In the last record, the 4 rightly renumber, but the 3 should keep the prefix. `record_larger_part` returns when the largest
part was separated earlier, so it never compares the other parts. It should exclude that part and select the largest of the rest.
This is not fixed. Until it is, a pass of `vento-check` does not show that the right part kept the prefix after such a second split.

## Audit at ece7dd2

| Commit | `--seed` | Profiles | Longest kernel stall | Exit status | Findings |
|---|--:|---|--:|--:|---|
| ece7dd2 | 20701 | All six | 0.84 s | 0 | None |

It made 849,593 checks of `delivery`, 2,133 of `unique_addresses.overlap` and 126 of `smaller_part`. The longest renumbering
took 35.3 s. It does not cover 960b1cd, a later change to the split detector.

The audit of 960b1cd with `--seed 20801` also ended with exit status 0 and no finding. The next commit to the checker excludes
earlier-separated parts instead of skipping the split, and the 4|3|2 record fails again.

## Deliveries to a later clone

In `small-churn-62306`, node 21 was paused from 56.0 s. Node 9 started with its state and stable address at 100.48 s. At 101.29 s it
received five packets that had been sent before its start, and had waited in a lookup for up to 1.6 s. A lookup may take 3 s, and a stable
address belongs to a key, so this was a false alarm. `delivery` now asks whether the clone held that address on arrival.
The old rule missed three of the new planted errors. The first replacement accepted any time since the packet was sent, which its
reviewer showed to be weaker in one record (70ae597).

## Review of changes to tests from ba9033e to 0d5a381

The reviewer, a model, wrote none of these changes. It wrote the correction 11a6d9f, which another model reviewed.

| Change | Judgement |
|---|---|
| ba9033e, members of a wholly restarted group are no detour (seed 70384) | Too wide. A split with a detour and no renumbering passed if all members then restarted. 11a6d9f keeps the deadline, also across a pause of all members, which had passed before |
| e50f544 and 0d5a381, a newcomer's lost route | Stricter than the former exemption. The first limit of 1 s failed seed 9989; it is now 5 s |
| 4795bf9, a cut of under 3 s counts as healed | Too wide: a permanent cut passed if one member left and another joined within 3 s. It fails since 0d5a381 |
| 4c1f5c8 and d7cd2cb, two unit tests | As strict: the same assertion after a wait for a kernel lock, and the same limits on 40 times as many seeds |

One tolerance remains. For 30 s after its restart, a former member is no detour, even in a split that begins after that restart.

## Rules for restarts, TCP and source addresses

In the six runs of seed 62301, every restart was near another fault, so none could be required to reclaim its locator.
The two `restarts` profiles therefore interrupt one daemon at a time. Their rules first followed the operator's guide: a restart of under 4 s
keeps the locator and loses no traffic. That is more than `restart_safety` promises.

This is every audit that ran with these rules, on one shared host with 32 cores. None had a duplicate, a misdelivery, a crash, or a reset
or stalled TCP connection.

| Daemon | `--seed` | Profiles | Longest kernel stall | Findings |
|---|--:|---|--:|---|
| f142fa0 | 81001 | Both `restarts`, with an earlier schedule | 1.6 s | None |
| f142fa0 | 81101 | `small-churn` twice, `small-restarts`, `short` | 1.2 s | 2 violations of `source` |
| 4795bf9 with the fix in 6b9e8df | 81201 | `small-restarts` four times | 6.3 s | 3 violations of `reclaim`, 1 of `lossless`, 1 of `source`; 4 `starved` |
| f142fa0 | 83101 | All eight | 0.8 s | 1 `starved`: a link-local source |
| f142fa0 | 83201 | All eight | 0.7 s | 1 `starved`: a link-local source |
| 1550ccc | 1 | `short` | 0.7 s | 1 violation of `source` |
| 22c7b12 | 94101 | All eight | 0.6 s | 1 violation of `source`; exit status 1 |
| 22c7b12 | 95201 | All eight | 0.7 s | None; exit status 0 |

| Run | Finding | State at the audit's end |
|---|---|---|
| 81101, 81102 | For about 1 ms at a start or a change of key, packets to a stable address had a locator as their source | Fixed in 6b9e8df: from 12 of 12 restarts to 0 of 12 |
| 81203 | While a cut vertex was stopped for 3 s, two nodes of a detour routed its locator to each other for 0.5 s. 27 rounds were lost | Not fixed; documented |
| 81201, 81204 | A restart of a cut vertex that took 3 s started an eviction, which moved the restarted node's group. Once the split had already healed | Not fixed; documented |
| 81204 | After SIGKILL and a restart within 0.1 s, both nodes of a group of two renumbered, presumably because it had lost its quorum | Not fixed; documented |
| 81201, 81202, 83105, 83205 | A node without a locator reached a locator from its link-local address. The manual said that such packets are dropped | Not fixed; documented |
| `short-1` | A daemon that resumed after its lease preferred a locator that it did not install. Its only locator was deprecated for 0.3 s, so packets to locators had the stable address as their source | Fixed in 75b798f |
| 94106 | During a move, the preferred locator's 10 s lease expired 0.7 s before the new locator became preferred. 33 requests to locators had the stable address as their source, and none was answered | Open |

The manual now states the documented cases as exceptions. The rules follow it, so they are more lenient than those that found them.

6b7e3d7 exempted every restart that splits a group, including a quick upgrade of a hub. No finding justified that: a busy link fails
after about 1.1 s, so neighbors cannot detect a shorter absence. c61677e judges such restarts again if they take at most 1 s,
and adds three planted errors that the wider exemption missed. Both audits of 22c7b12 used this rule.

Judging the brief, isolated restarts of their four `restarts` runs without any exemption shows what remains exempt:

| The node's absence | Duration | Exempt | Restarts | Violate `reclaim` | Violate `lossless` |
|---|---|---|--:|--:|--:|
| Leaves its groups intact | Under 3.5 s | No | 26 | 0 | 0 |
| Splits a group | At most 1 s | No | 5 | 0 | 0 |
| Splits a group | 1 to 3.5 s | Yes | 8 | 2 | 0 |
| Leaves at most one node in a group | 1 to 3.5 s | Yes | 3 | 1 | 0 |

The records of seed 81201 have 10 more restarts within 1 s that split a group, and all pass.
The exemption for a lost quorum has no minimum duration, because the restart that renumbered in 81204 took 0.1 s.

## After the fix of the source address

Commit 68a8006 prefers another locator 1 s before the deadline of the preferred one. On it, seed 94101 and the fresh seed 96301 each had
8 of 8 runs judged and no finding. They ran once each, together and beside the system tests. A seed does not fix the timing, so only the
unit test shows that this fix ends the finding of seed 94101.

## Scenarios written from the interface alone

The campaign draws its meshes and faults from the project's own generator. A second generator used only the scenario format: lines,
rings, stars, trees, grids, cliques and community graphs, with hub loss, mass reboots, crash loops, one-way cuts, pauses, parallel,
lossy and slow links, groups of 4 and leases from 10 s. No run had a duplicate address. All figures are simulated.

| Finding | Cause | Afterwards |
|---|---|---|
| A cold start of a 64-node line with 25 ms links took 69, 70 and over 120 s | One founder, and several round trips to the coordinator for each hop | Under 30 s with cb634e6 |
| A 10 by 10 grid with 20% loss had 19 unaddressed nodes after 120 s | Loss broke the trains that measure capacity, so fast links were paced as 256 kbit/s. With configured rates it took 1.4 to 2.8 s | 3.8 to 4.6 s with 440ce66 |
| Routes broke 2 to 4 s after the end of a crash loop | Neighbors damped the restarted daemon as a flapping link | None in 154 runs with 92ce637 |
| Redundant identities remained in most runs with parallel links | Two probes to one peer replaced each other in the queue | None in 105 runs with c0e32d0 |
| A link that drops all multicast in both directions from the start got no adjacency | Discovery needs one multicast hello | Not fixed |

Sixteen of these scenarios, of 9 to 16 nodes, also ran once on real daemons, and passed.

On beff9bb, 2,490 scenarios with fresh seeds passed. Of 1,008 more, which added groups of 2 and full address spaces, 28 failed:

| Runs | Finding |
|--:|---|
| 24 | With at least as many nodes as locators, a component kept two network IDs for 120 s |
| 2 | With groups of 2, a restarted node had no locator after 30 s. One of them was refused in a mesh of 9 nodes, after eight power losses |
| 1 | Only a detour connected a node 60 s after its restart |
| 1 | One mover probe looped 3 s after most of a ring resumed |

## Seed 847880, at commit `83a3ff1`

| Run | Result |
|---|---|
| By an independent model, beside a lab run of 1,400 daemons | Inconclusive: no violation, and 221 starved findings, all with 10 s leases. They followed a kernel stall of 8.5 s, 5 s after that lab run had ended and began to delete its namespaces |
| By the author, alone on the host | All five promises held. One `stable_address.source` violation: 4 packets to a locator had a stable source address for 0.26 s |

The first run had the same symptom while a node had only a deprecated locator. It is not fixed.

## Radio links and the redesigned failover

The auditor, a model, wrote none of the daemon. The audit gained radio links, the outage limits of 3 s and 12 s for both kinds of address,
the limit of 30 s without a locator, verified TCP contents, and faults of transit nodes at peak traffic.
This is every completed audit of real daemons: 51 runs of 30 to 60 nodes, on one shared host with 32 cores.

**No run had a duplicate (9,243 checks), a delivery to a node without the address (7.3 million), corrupt TCP data, a reset or a crash.
Not every promise held:** findings 1 and 2 exceed the outage limit, and finding 3 breaks route convergence. None of the findings is fixed.

| Daemon | `--seed` | Runs | Peak load | Lost rounds, locator and stable | Longest outage, locator and stable | Findings |
|---|--:|--:|--:|--:|--:|---|
| 13e1e9e | 41001 | 7 | 71 | 2,392, 416 | 7.0 s, 8.0 s | 3, 4 |
| dd7807e | 42001 | 8 | 89 | 531, 159 | 4.9 s, 9.8 s | One false alarm |
| 774e791 | 43001 | 9 | 125 | 4,169, 478 | 18.7 s, 18.6 s | 1, 3, 5, 6 |
| c6ad0e3 | 44001 | 9 | 90 | 1,423, 435 | 4.3 s, 35.7 s | 2, 5, 7 |
| fc2f73b | 45001 | 9 | 34; CPU at most 75% | 1,739, 227 | 6.0 s, 6.2 s | None; a pass |
| 821463b | 46001 | 9 | 46; CPU saturated for the last 90 s | 1,414, 393 | 8.6 s, 6.4 s | 5; also 3 and 6, both `starved` |

Only the audit of fc2f73b had an unsaturated host throughout. It fixes none of the earlier findings, so its pass shows only that they are rare.
Lost rounds are those of flows between connected nodes, from the flow's first answer, except in the 0.5 s before an operation.

| | Runs | Finding | Cause |
|--:|---|---|---|
| 1 | 43004 | After a partition healed, nobody routed to a network of 5 nodes for 18.7 s | Its merge waited for a division in a group with missing holders. A small network is published only after 20 s (`kPublicationDelay`), which exceeds the 12 s limit |
| 2 | 44004 | After a partition healed, replies to a node's stable address reached its clone for 36 s | The clone was detected after 43 s, although the correspondent kept receiving from the original |
| 3 | 41002, 41003, 41006, and `starved` in 43001 ff. and 46001 ff. | Loops of up to 2.6 s without any fault | Those examined followed false suspicions while the host delayed the links. In 41002, about 50 suspicions caused 5,466 route writes |
| 4 | 41004 | Two loops, of 1 ms and 4 ms, without a fault | A node removed a group's route before the neighbor that routed through it |
| 5 | 43002, 43006, 43008, 44001, 46004, 46005 | Seven TCP connections stalled for 19 s to over 94 s while UDP worked | In the four with a recorded sender state, the kernel's retransmission timeout was still 11 to 120 s. The other three directly followed an earlier stall |
| 6 | 43005, 46008 | Packets to a locator had the stable address as their source | In 43005, a daemon was paused during a move. Its old locator expired, and the new one was still deprecated |
| 7 | 44007 | A restart of 1 s renumbered the node and lost 2 rounds | Its group had one other holder, which the operator's guide names as an exception |

The simulator played about 60 `radio-small-bursts` schedules from seed 43001 on 821463b, until a time limit. Three violate the default checks:
43002 (only a detour connects after 60 s), and 43016 and 43021 (2% loss during migrations). They were not analyzed. Four more violate only the strict checks:
a stable address is unreachable for over 12 s in 43003, 43010, 43036 and 43056. With a `kPublicationDelay` of 10 s, seven failed too, and none of the
failures was finding 1. That change therefore has no measured gain, and was not kept.

The audit itself had two errors. Its first relay read one frame per device and iteration, and so delayed packets by up to 2 s without recording a stall.
That provoked finding 3 in the first audit, and a second audit with that relay was stopped after 25 s. The judge also took a node that entered a group during its
shutdown for a detour (42004). 774e791 corrects that, with tests for both sides; the next section reviews it.

### Review of changes to tests from 38dc10c to 32fc2c6

The review read the changes, and constructed no records.

| Change | Judgement |
|---|---|
| Gateway recovery | Follows the new rule that a client stays with its gateway. It still requires that the recovered gateway works |
| A node's own uplink | As strict: a learned default route exists, and the own one wins |
| `loader_test` | Only additions |
| `kernel_table_test` | 25d8284 dropped the assertion that a lost locator's route still forwards; 4e98739 restores it. A withdrawn export may now last 100 ms, as designed |
| `wait_for_tunnels` | Also returns on a setup error. It is a precondition, so that can fail a test but not pass one |
| `SplitCheck`, rejoined holders | A narrow exemption for holders that were reconnected to the larger part. The 60 s limit is unchanged |
| Redundant identities | Wider: an identity that avoids a link with 30% loss is needed |
| Acceptance targets of 10 s and 2% | Withdrawn with the hold, and still reported. The tests of the acceptance cases keep their ideal links |
| Campaign seeds, and removed unit tests | No seed was removed. The removed tests belong to removed mechanisms, or were renamed |
| Strict checks | The outage limits, stable addresses and 30 s without a locator count for the exit status only with `VENTO_STRICT=1` |

## Review of 6f19f91 to ce6a469

The reviewer, a model, wrote none of these changes. It proposed the fixes below.

**Reading found no path to a duplicate address.** A join that times out gives up its slot through `SlotRequestSender`, which releases nothing that a kernel
locator uses, and founds a network with a new random ID. That includes a reclaim, which times out after 6 s since b0b4573.
The directory only reads an inherited locator. Preferring an inherited locator
rewrites it with the reduced lifetime. The removed root that a part still routes has an expired deadline, so it yields no locator.

| Finding | Evidence | Outcome |
|---|---|---|
| `MoveNotifier::pending_` had no limit for 180 s after a restart | In a unit test, lists of 25,000 correspondents a second took 11 MB in 4 s | Fixed in 1d3b5fc |
| `ExportDrains` had no limit | One neighbor caused 9,800 drains in a scope of 1,024 destinations | Fixed in 1d3b5fc |
| The simulator returned an ICMPv6 error for a missing route at the source, which Linux does not | The fixed campaign passes without it | Fixed in b4fb8d5 |
| Since 783995b, a neighbor that runs 0.1.0 does not wait for the answers to its route queries | Read in its source; not run | In the changelog |
| Since 04dd6e7, a node next to a network that keeps gaining 64 nodes can wait 27 s for a locator, which exceeds the outage limit of its flows | Read in the source. The audit's radio meshes are too small for it | Untested here |

The *fixed campaign* is the 434 seeds and the scenarios of `tools/run-campaign`.

| Change to a test | Judgement |
|---|---|
| `VENTO_STRICT` removed | Stricter, as the specification requires |
| A link is filled once no further packet per second fits | **Wider:** from 98% of 64 kbit/s instead of 100%. It is a reasonable reading of "filled", but the text does not require it |
| Packets to an undetected clone count as late | **Wider, and not in the specification.** It waives the 1% limit for losses of any cause, even if the original is in another component. The 12 s limit and flows to the original are judged as before |
| Both of these | With both reverted at 64f9a66, the fixed campaign and 60 fresh seeds of `faults-across-filled-bridge` still pass |
| Simulated ICMPv6 errors | They model the kernel, and a test of real daemons covers the same case. They are optimistic: 1 ms, and no link loss |
| No stable flows in a lab without `/dev/net/tun` | **Wider on such a host:** a run passes without judging stable addresses. `docs/lab.md` says so |
| `cut-bypass`, equal link costs | A correction with the same limit of 0. A flow on the cut link has an outage, and would reveal the cut that the case needs undetected |
| One founder per chain in the bypass cases | As strict. It only establishes a precondition, whose failure was a lab error |
| `kernel_test`, wait for activation | As strict: the same assertions |
| `replay_frames.py` | As strict. It replays the same frames, and counts those that the daemon's counter includes |
| 774e791 in this audit | A correction. A group that the node enters after the split still makes it a detour; a new test case shows that |
| `RemovesTheFartherOfTwoExportsFirst` | Replaced with its mechanism, by tests of the acknowledgments and the timeout. No unit test covers the order of the timeouts |
| `AShortCutEndsNoAdjacencyAndItsSuspicionEnds` | Follows the design, with a shorter limit. A new test covers the minimum duration of a repeated suspicion |
| `UpdatesFollowTheRoundTrip` | Still an exact count, 11 instead of 7 by design. That of the slow path is unchanged |
| Tests of detours, publication, refusals and idle sessions | Follow the design, with exact bounds |
| `InheritedLocatorDefersTheTimeout` | Inverted with the rule, to the shorter limit |
| `memory_limit_test` | Half the rounds, but more message types, larger envelopes and a lower limit |
| Seeds and scenarios | No seed was removed and no scenario edited. 700ea54 deleted `open/start-behind-stalled-join.json` instead of moving it; it passes under its own seed and 24 others, and seed 4772 remains |

## Audits of 1d3b5fc to ce6a469

This is every audit of these commits: 41 runs of 30 to 60 real daemons, in all seven radio profiles, on one shared host with 32 cores. No finding was `starved`.

**No run had a duplicate (7,842 checks), a delivery to a node without the address (5.9 million), corrupt TCP data, a reset or a crash.
No audit passed:** each had a TCP stall. The rules of the five promises held in all runs but 72003 and 75003.

| Daemon | `--seed` | Runs | Peak CPU | Longest kernel stall | Lost rounds, locator and stable | Longest outage, locator and stable | Longest split | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 1d3b5fc | 71001 | 5 | 83% | 0.1 s | 198, 24 | 2.0 s, 0.9 s | 19.9 s | 1 of `tcp_progress` |
| 1d3b5fc | 72001 | 11 | 74% | 1.0 s | 1,279, 163 | 6.0 s, 5.9 s | 24.0 s | 3 of `tcp_progress`, 1 of `migration_loss` |
| b0b4573 | 73001 | 10 | 70% | 1.1 s | 1,377, 149 | 5.3 s, 4.7 s | 23.7 s | 2 of `tcp_progress` |
| 836fcd1 | 74001 | 8 | 69% | 0.5 s | 957, 104 | 3.2 s, 3.7 s | 23.3 s | 1 of `tcp_progress` |
| ce6a469 | 75001 | 7 | Saturated for the first 75 s, and nearly so later | 1.0 s | No figure | No figure | No figure | 1 of `tcp_progress`, 1 of `route_loop` |

The simulator played 392 radio schedules on 1d3b5fc, seeds 71101 to 71156, until a time limit. Three violate `traffic_continuity`.

| | Runs | Finding | Cause |
|--:|---|---|---|
| 5 | 71004, 72002, 72003, 72010, 73001, 73005, 74004, 75001 | A TCP connection stalled for 23 s to over 127 s while UDP worked | A partition or a stopped daemon had backed its timeout off, and then a retransmission or its acknowledgment was lost. The round-trip estimates were normal |
| 8 | 72003 | A flow lost 1 of 48 rounds in a migration window | The coordinator of the target's group lost power. It was not on the flow's path, but that path changed, and a packet was lost 0.15 s later. Nobody migrated: the judge opens a window for any removed locator |
| 9 | Simulated 71103, 71107 | A flow to a stable address went to a former clone for about 8 s | The original did not answer one query. The correspondent accepted the clone's earlier answer 50 ms after the clone had replaced its key, and kept it until the next confirmation |
| 10 | Simulated 71140 | A flow lost 2 of 50 packets in a migration window | A cut-off part had moved its group to a new network. When the paused node between them resumed, another member applied that view and removed its old locator before the mesh routed the new one |
| 3 | 75003 | A loop of 15 ms without a fault | On the saturated host, the relay stalled for 0.13 s, which caused four false suspicions. One node's export then met its neighbor's route to the group |

836fcd1 fixes finding 9. Findings 3, 5, 8 and 10 are open, and the rules are unchanged.

The links' configured loss is the likely cause of finding 5, but is proven only twice. Of 128 retransmissions after four or more backoffs while UDP worked,
13 failed, all on paths that lose 2% to 18% of round trips. That loss predicts only 7.6, without queue overflows. The relay recorded its drops
only in the last two audits, and had dropped the acknowledgment in both of their stalls.

| Earlier finding | In these runs |
|---|---|
| 1, unpublished network | Did not recur |
| 2, replies to a clone | Not on real daemons. Finding 9 is a shorter form with another cause |
| 3, loops after false suspicions | Recurred once, on the saturated host |
| 4, loops at the removal of a group's route | Did not recur |
| 5, TCP stalls | Recurred |
| 6, stable source address | Did not recur in 9.9 million checks |
| 7, renumbering after a short restart | Did not recur in six runs of `radio-small-restarts`. Its documented exception remains |

The earlier audit on an unsaturated host had no finding without any fix, so these absences alone do not show that a fix works.

## ce6a469 on an unsaturated host

A concurrent test build had saturated the first audit of this commit. A second checker ran all seven radio profiles once, from seed 76001. It found no duplicate (1,208 checks),
misdelivery, corrupt data or crash, and the longest outage was 4.4 s. **The audit still failed:** in 76003 a TCP connection stalled for over 32 s, as in finding 5. Its cause is unproven.

Also open: in 2 of about 35 runs of the real-daemon test of a clone, the clone never took over the original's correspondent. We guess that only the firewalled original stored the
list of correspondents. With an added lookup by the clone, the test passed 64 of 64 runs, but that only hid the cause, so it is unchanged and can still fail.
Recovery after a reboot uses the same list, so this should be traced.
