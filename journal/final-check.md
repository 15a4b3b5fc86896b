# The final independent check

A model that wrote none of the daemon made this check. It compares the release (`d11a6ee3`) with 0.3.0 (`ed31dc0`), on real daemons in network namespaces of one 32-core host.

## Method

| Part | What runs | What is judged |
|---|---|---|
| Reproductions | 121 scripts, each of one defect that an earlier check had found | Each that holds with 0.3.0 must hold. A failure is repeated with both versions |
| Upgrade | 18 routers of 0.3.0 with two gateways and four LANs, upgraded one at a time by a restart, or by a reboot that keeps only the state directory. In a third run half of them are upgraded, and faults follow | The history's promises, and each router's node ID, stable address, name and gateway session. After restarts also its locator, and every probe and TCP connection |
| History | 22 routers and two spares, with gateways, LANs and a mock Internet. Clients send about 700 UDP probes a second, TCP streams, DNS queries and `ventoctl` commands. There are 33 kinds of fault: kills, pauses, reboots, cuts, splits, clones and reloads | A checker that shares no code with the lab's compares what the clients sent and received with each promise |
| [Audit](../tests/audit/README.md) | Ten profiles of 24 to 150 nodes | The five promises, from kernel events and packets |

The reproductions and the history's recorder are not in this repository. The recorder got five changes for this release:

| Change | Reason |
|---|---|
| It can start routers with 0.3.0 and upgrade them, or give them only certificates | New promises |
| A flow with a new port for each packet may change its gateway while the same host's flow with one port stays | Homes now change to a better gateway. The flow with one port is judged as before |
| A packet may reach the next holder of a released locator if it was delayed for over 0.5 s, and its first holder no longer has that locator | An overloaded relay delayed 16 packets by 1.8 s. Two holders at one instant remain a violation |
| It also forgets a router's routes when its power returns | It reported a loop of 7 s through routes that it had read just after the power loss |
| It records stalls of the RTNL lock and of `fsync` | To tell a starved host from a fault |

Any fault excuses loss for 12 s; outside that time one lost probe is a finding, which is stricter than the promised 1%.

## Results

The first five minutes ran at load averages of 25 to 75. Other work then raised the load to 333: the relays delayed packets by seconds, and the kernel stalled for up to 12 s.
Six histories and four audit runs overlapped that time. They count for safety, and **establish no time limit.** Four histories and two audit runs were then repeated at loads of 50 to 250.
Those repetitions are second attempts, and the table has both.

| Run | Seed | Result |
|---|--:|---|
| Reproductions | | 120 of 121 hold. Two daemons that pause in turn postpone a split's repair, as with 0.3.0 |
| Upgrade by restarts | 7101 | 0 of 130,883 probes lost. No TCP connection ended, and nobody renumbered or lost a key or a gateway |
| Upgrade by reboots | 7103 | Nobody lost a key or a gateway. One IPv6 UDP flow changed its gateway, and one flow returned 2.1 s after a first locator |
| Half upgraded, 8 faults | 7105 | One home lost IPv4 replies for 1.7 s while its path's delay was 1.9 s. That home and both gateways had 0.3.0 |
| Audit without radio links: six runs, 414 nodes | 7110-7115 | No finding in 3.1 million checks |
| Audit with radio links: four runs, overloaded | 7120-7123 | No violation, and 328 `starved` findings. `radio-default-churn` had not converged at its end |
| Two of those again | 7122, 7123 | No finding |
| Six histories, overloaded: default, slow bridge, lossy, certificates, overlapping faults, brief faults | 7102, 7104, 7106-7109 | 390 findings: lost probes, stalled connections, `SERVFAIL`, ten stops of over 2.5 s, and one node that preferred two locators for over 0.5 s. They were sampled, not traced one by one. Four of them preceded the overload, and are listed below |
| Again: certificates, lossy, overlapping faults; a shorter default run | 7106, 7104, 7108; 7117 | 45 faults and 619,000 probes. Four IPv6 UDP flows changed their gateway, and one flow of new ports left a working gateway. Nothing else |

| Promise | Verdict | Evidence |
|---|---|---|
| Unique addresses | Held | No overlap or misdelivery in any run, overloaded ones included |
| Group connectivity | Held, except the known alternating pauses | The longest split of a history lasted 30 s |
| Traffic continuity | Held in eight audit runs and the four repeated histories; inconclusive in the overloaded ones | |
| Route convergence | The same | In the repeated histories the longest loop lasted 29 ms, after a reboot. Half-upgraded meshes had up to 0.4 s. Overloaded runs showed up to 0.96 s, within the recorder's own lag |
| Restart safety | Held | The audit's restart profiles, and 18 lossless restarts of the upgrade |
| Stable addresses and TCP | No corrupt byte or wrong receiver. Three untraced findings after reboots | Three first packets from LANs arrived after 3.9 s, perhaps from the hosts' own neighbor queues. One LAN connection stalled for 24 s, perhaps by TCP's backoff. One flow returned after 2.1 s |
| Established flows stay with their gateway | **Broken** for UDP | Flows from before the upgrade, and IPv6 flows that ran during the home's boot, follow a change to a better gateway. Both have a test in `tests/daemon/test_gateway_limits.py`. One IPv6 flow did so after a failover, which a direct test did not reproduce |
| Edge firewall | Held | No forbidden probe arrived |
| Names and `ventoctl` | No wrong address. The time limits held only without overload | |

Not run: the audit's `default-expiry` profile and three of its radio profiles, a history across a slow bridge without overload, and any size above 150 nodes.

## Found before the final run

These ran on earlier commits of the release, at load averages of 40 to 150.

| Finding | Measurement | Outcome |
|---|---|---|
| TCP resumed late after a silent cut of 15 to 38 s, because the adjacency now lasts 9.5 s and the "no route" errors began only after it | 18 connections each: a mean of 11.5 s and at most 32 s after the link's return, against 5.4 s and 15 s with 0.3.0 | Fixed: 0.3 to 2.0 s |
| A home kept its session with a gateway whose certificate allows no default route, also across a restart | One run by the operator's guide | Fixed, with a test |
| UDP flows that began under 0.3.0 get another public address at the upgraded home's first change to a better gateway | 3 of 4 homes in one upgrade | Open |
| A home's first session takes the farther of two gateways on equal links of 50 Mbit/s, whose measured rates ranged from 8.7 to 150 Mbit/s | 6 of 16 runs at load 80, against 0 of 16 with 0.3.0 | Open. At load 25 it was 2 of 8, against 0 of 8. The user-space relay adds to that spread |
| A node that had just joined a starting network did not answer one probe round while that network merged | Once, in `radio-small-churn` seed 312 | Not traced. It resembles the open replay 82000183 |
| The guide's command for a router's public key also matched the status line `public key operations`, so a second enrolment failed | | The guide is fixed. It also lacked the steps for limiting announcements, repeating revocations, and finding an origin or a cause |

Every other task of the guide worked on seven daemons. The change to certificates lost 0 of 4,425 pings, and the replacement of an authority 0 of 3,831. A revoked router showed the reason within 70 ms,
and a revocation from the other side of a partition, whose daemons had restarted, applied 0.2 s after the link's return. The `ssh` commands were not run, because the host has no SSH server.
Of 100 variants of the configuration, key, certificate, authority and collection files (CRLF, BOM, spaces and so on), none that is valid gave another result, and each refusal named its file or setting.

One wrong guess: the late TCP connections first looked like ordinary backoff on lossy links, which the guarantees exclude. Only the same cut with both versions showed the regression.

## Promises that changed since 0.3.0

The list comes from the difference between the two versions' documents. The five [guarantees](../docs/guarantees.md) have no new exclusion, but the known issues have new cases.

| Narrower than in 0.3.0 | Stated in |
|---|---|
| A home leaves a working gateway for a better one. New connections, the router's own UDP flows and those from before the upgrade then get another public address | Changelog |
| A failover to a gateway behind a slow link can take 3 to 6 s instead of 0.9 s, where a gateway has 32 or more clients | Changelog |
| A silent link keeps its adjacency for 9.5 s instead of about 1 s, and a leaf notices the pause of a late hub after 19 s instead of 9.5 s | Changelog |
| Flapping links lose about 9% more packets, a carrier loss costs a round trip more, and a link that fails repeatedly is detected later | Changelog, known issues |
| Lookups and collections may use a link's idle capacity beyond the 20% of control traffic | Changelog |
| A relay passes on the offers of gateways that its own lists refuse | Changelog |
| A firewall must accept the daemon's packets without `ct state`, three more kernel options are needed, and `interface-cost` values need a review | Upgrade steps |
| Routers of 0.2.0 and older are refused | Changelog |
| A router from a small network can move into a planned or overflow group before that is routed, and is then unreachable. The brief allows no such gap | Known issues |
| Two large networks learn each other's gateways 2 s after a slow link has joined them | Changelog |
| The MIPS daemon may have 3.0 MB instead of 2.5 MB | Changelog |

| New promise | Checked here by |
|---|---|
| Certificates, the change to them without loss, revocation, certified announcements, and reasons at both ends | The guide's tasks, and one history without a mesh key. Not at 6,000 routers |
| Comparison and export of the fleet; the origin of a prefix; the cause of a renumbering | The guide's tasks |
| No loop to a locator among upgraded routers, except after a reboot or restart | The histories replay all kernel routes, and the audit judges each route change |
| Established flows stay with the former gateway | Histories |
| Failover in about 70 ms; stub links; the choice by rate, `drain` and client limits; thousands of correspondents or homes; radios | Not checked here, beyond the reproductions |

### Checks that changed

Every check that lost lines since 0.3.0 was read. These accept more than before:

| Check | Change |
|---|---|
| Size of the router build | 3.0 MB instead of 2.5 MB |
| Regression seed 5300402 | Now expected to fail. By its owner's measurement, it fails with 0.3.0 under 7 of 10 timings |
| Six tests of known issues | A pass no longer fails them |
| Two tests of MTU errors | They require "not invalid" instead of `related`, as the upgrade step says |
| The lab's relay | A full queue admits a packet that a stall of the lab delayed, if it was not full at the nominal time. Reports count those packets |
| Open replay 50200048 | It also accepts up to 144 lost packets of one flow |
| Seed 18 of `slow-cpus` | It is an open replay again, with up to 98 lost packets of one flow |
| One case of `RollingRestart` | It is skipped if it has one route gap, to one node, of under 10 ms |
| Open replay 5223217 | It failed on the final daemon with a longer outage. Its change was not reviewed here |
| Tests of 0.2.0 peers and downgrades | Removed with that support |
