# What the fault campaign found

`vento-sim campaign` runs random meshes of up to 40 nodes under random and aimed faults. The goal was no failure in
seeds 1 to 10,000. [What remains](#what-remains) has the latest result. The campaign's limits,
timing, workload and seeds were never changed.

## Failure rate

| Stage | Failed seeds |
|---|--:|
| First core | 58 of 200 |
| Successive rounds of fixes | 62, 26 and 7 of 1,000 |
| More seeds | 23 of 3,000 |
| With the link's backlog factor; without it | 17; 24 of 3,000 |
| More seeds | 23 of 6,000 |
| First run of 10,000 | 35 of 10,000 |
| Hop limits, outdated voters, restarts | 19 of about 9,900 |
| Retirement probes at low priority | 4 of about 5,000 |
| The checker becomes stricter ([checker.md](checker.md)) | 29 of about 7,000 |
| Repairs before expiry, announcements, stale routes | 14 of 10,000 |
| One more change to repair waves | 15 of 10,000 |
| [Acknowledged moves between networks](moves-between-networks.md) | 8 of 10,000 |
| Acknowledged retirement, detours | 5 of 10,000 |
| Queries before every doubtful route change | 2 of 10,000 |
| Former roots, a lost wake-up | 0 of 10,000 |
| The checker also limits how long a detour may connect a group | 5, then 3 of 10,000 |

Runs marked "about" were stopped early. The rows include other changes made at the same time. Any change to the core
draws every seed's timing again, so a seed that passes after a fix proves little: each cause below was read from a
trace. At these rates, the gain of a single fix could not be measured. From the first run of 10,000 on, no seed
violated `unique_addresses`.

## Early findings

| Symptom | Cause | Fix |
|---|---|---|
| No route between networks | The global scope was never exported | Export it |
| An installed locator had no route | Routes were withdrawn before locators | A wave confirms the removal first |
| Members renumbered without a fault | A hand-over on a congested link looked like a lost quorum | Voters advertise whether they have a quorum |
| Timeouts caused more timeouts | Retries accumulated behind a paced link | A retry replaces its queued predecessor. Requests and elections back off. Small groups have fewer voters |
| Moves timed out on slow links | Coordinators lay behind them, and an unconfigured link was paced too low | Nodes behind a slow link boot as their own network. A control backlog may use more of an idle link |
| The rest of a network lost a node that left it | Only the destination confirmed the move | The Notify step |
| A false minority verdict | Nodes that a block had lost earlier counted against its new parent | Count only losses since the move |
| A restarted node was unreachable | Nothing routed its locator before the reclaim | Originate inherited locators |

## Later findings

| Seeds | Cause | Fix |
|---|---|---|
| 3695 | One member raised its network's hop limit, so all routes led to it, and vanished when it left | Members adopt each other's limit |
| 4435, 8483 | A refused lone network was never announced | Announce after 8 s next to another network |
| 2492, 2569, 1945 | A mover preferred, or fell back to, a network that nobody had announced | Announce it, and delay Switch or Drain |
| 5346, 7354 | A voter with an outdated configuration claimed a quorum that it could not win, until leases ended | Count only voters that could elect it |
| 3369 | A join to a failed group waited 3 s, then 6 s | Any member refuses it at once |
| 4851, 6640 | Failed groups cannot release their slots, so 36 nodes exhausted 64 locators for 330 s | An exhausted root with an orphaned slot closes, and the network is rebuilt |
| 1928, 2611, 6584 | A restarted node's `unreachable` route hid inherited routes that worked | Postpone such routes, and route an inherited locator at every level |
| 6243 | A coordinator invited identities that declined, every 1.5 s without end: 748 rounds in a run of 475 s | Exponential backoff |
| 6890, 7116, 7148 | Retirement probes were up to 95% of the bytes offered to a slow link. Renewals took 18 s | Lowest priority, doubling timeout, and probes end where their paths join |
| 1525, 5540 | Confirm completed before every member had the route, probably because some still had one to the position's previous holder | The wave names the holder and waits for its route |
| 85, 154 | A repair waited for longer than the lease lasted | Found a network at least 2 s before the expiry |
| 5316 | A daemon that was exiting relayed a grant | It is not joinable |
| 6670 | A failed part without holders attracted traffic | It originates nothing |

## Timers replaced by acknowledgements, and other late findings

A failing scenario under other `--seed` values fails up to a thousand times as often as a fresh seed, which makes a single
fix measurable. The counts below are such runs, before and after; other changes were merged between some of them.
`tests/campaign/scenarios` keeps nine of the scenarios.

| Seeds | Cause | Fix |
|---|---|---|
| 67 | A new member declared its group failed after 0.7 s, while a working peer was still sending routes. An identity then left before that member originated the prefix | The timer starts once the routes have arrived, and an identity waits for its peers |
| 3077, 15394 | Adjacent identities retired together, and each took the other for the group's nearest origin | Drain in the parent too, until every neighbor has answered a query. Waiting 150 ms instead left 3 of 48 |
| 43934 | The end of a hold reset the feasible cost, so a congested neighbor's stale path became usable | Compare with the lowest cost ever, or query |
| 21488, 22431 | A former origin has no stale next hop, and dropped packets for a whole hold | It takes a path at once |
| 5945, 7857, 5164 | A member of the old root did not know the new one, answered its waves and was not routed in it | Join it from a neighbor's summary, and originate position 0 |
| 2012 | Confirm completed when a dead node was dropped, and the mover switched into the part that was cut off | Switch needs a quorum at every level: 2 of 24 to 0 of 64 |
| 18558 | Nodes that resumed together confirmed each other's routes to reused positions | Leave all groups after a pause past the lease: 9 of 48 to 0 of 32 |
| 10613 | Restarted hubs attached to every group of every adjacent network, which saturated a slow link | Restore only groups of the old network: 2 of 64 to 0 of 48. Replacing queued probe replies, our first guess, left 3 of 16 |
| 1791 | A node that founded a network before its lease ended was refused by it, as a holder of a greater network | Such a request has no rank |
| 56270 | A mover discarded an order without requesting a pass, and a joining node slept for 314 s | Request one |

## What remains

- Seeds 3168, 7162 and 9474: a detour still connects a group 60 s after its split. In 3168 we saw no eviction. In 9474 two
  nodes are each ordered out of the group and back every 0.8 s.
- `small-networks-behind-slow-link.json` fails under seeds 14 and 22 of 24. About 25 leaves of one hub join node by node across a
  256 kbit/s link, and their requests and those of a dozen new sibling groups saturate it. Over 48 seeds the median
  time to settle was 9 s, and the slowest that settled took 102 s. Placing one sibling at a time after a timeout
  gave 82 s with the same median, and was not kept.
- With a temporary scheduling delay in the simulator (up to 40 ms per poll, and 400 ms in a tenth of them), 6 of 3,000 seeds
  missed a deadline for convergence. The four that we read were chains of 30 to 40 nodes, which join one at a time.

## What failed

- Low priority alone did not stop the probe congestion. Leases survived, but hundreds of identities never retired,
  because each probed across the same link. Shorter probes that replace their predecessors did.
- Several fixes caused failures that the next run found. Skipping the rejoin delay for a node without an address made
  every newcomer move twice. Selecting the first of two origins, not the cheapest, made 1% of the seeds spin.
  Postponing `unreachable` routes kept inherited ones after their group was left. The invitation backoff left a
  committee on identities that could not retire. A new root lookup skipped Notify in split repairs.
- Keeping a membership for 1 s after any new neighbor did not help seed 6263, and was reverted.
- Positions above the group size would end the exhaustion without renumbering, but would change the meaning of a
  configured size. Not built.
- The checker was wrong once: it compared group IDs to decide that a smaller part had kept the prefix, but a group
  keeps its ID when it moves (seed 6860). It now compares prefixes.

## Power loss

When a third of 300 simulated nodes lost power, all 300 renumbered in 15 of 20 runs: every `hubs`, `leaves` and
`dense` graph. The largest surviving component there had 11 to 131 nodes, less than half of the mesh. It cannot tell
dead nodes from a larger part that is cut off, so it has to give up the prefix. On `rooftops`, where 195 to 200 nodes
stayed connected, 102 to 116 renumbered, the 100 restarted nodes included. The rule is unchanged.
