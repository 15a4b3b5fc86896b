# A fair comparison with babeld and Yggdrasil

## Problem

An earlier test bed had babeld 1.12.1 merging 680 + 320 nodes in 10.9-13.0 s, and in 4.6-4.8 s with a 1 s hello, over
256 kbit/s without delay or loss. In the lab it took 33-117 s at 204 + 96, and did not converge in 120 s at 680 + 320.

All figures below are single runs on a 32-core virtual machine, of which low-priority jobs used up to 80%.

## babeld

Without delay or loss, on the `rooftops` shape, the old set-up still had not converged 35 s after link-up. So loss was not the main cause.

| Suspect | Evidence | Change |
|---|---|---|
| The periodic update overflows the bridge's queue | Main cause at 1,000 nodes. Bursts were cut at 15,880 bytes. `flushupdates` sorts by router ID, so the same routes are dropped every time: one end of the bridge never learned 100 of 999 | babeld's control frames may fill 256 KiB |
| No split horizon | Not suspected. A veth's type cannot be detected, and `interface_updown` enables split horizon only for an explicit `type wired`. Each direction carried the whole table | Explicit types, and split horizon everywhere |
| Wired link sensing flaps | At 100 + 48 with a 1 s hello, all pairs were reachable after 3.3 s, and an end of the bridge retracted its routes 82 s later. Two of three hellos are lost about once in 200 per direction, and `reachable_s` counts until the last flap | `type wireless` on lossy links; `first_reachable_s` |
| A lost update waits for the next periodic one | One end learned 267 routes within 2 s and the other 53 after 18 s. The two tables are about 20 packets, so about two merges in three lose one | None: that is the protocol. A shorter `update-interval` would help, but the variants fix the timers |
| The host saturates | With a 1 s hello, see below | A staggered start |

| 680 + 320, new set-up | `reachable_s` | Bridge, kB | Cold start, s |
|---|--:|--:|--:|
| `rooftops`, no delay or loss, default timers | 13.0 | 66 | 23.1 |
| The same, 1 s hello | 5.1 | 131 | 8.0 |
| `hubs`, reference bridge (seed 721), default timers | 18.9 | 113 | 22.8 |
| The same, 1 s hello, staggered | 4.6 | 103 | |
| `hubs`, 64 kbit/s and 10% loss, filled (seed 1), default timers | 25.0 | 86 | |

`first_reachable_s` equalled `reachable_s` in all five. The settings were changed together, so their separate gains are not known.

### Collapse with a 1 s hello

On the `hubs` shape, a simultaneous start of 1,000 daemons kept writing 130,000 routes a second until the run was ended
after 22 s. Starved daemons logged late hellos and overflows of their netlink sockets.
With the old set-up, `rooftops` did the same for 165 s and wrote a record of 2.8 GB. babeld's user code took 8% of the host and its
kernel time 49%, including 13% for the walk over all daemons' subscriptions and 15% for the recorder's namespace search.
This is a limit of one host and of the lab, and says little about routers that each have a processor.

| Option | Result |
|---|---|
| A higher priority for daemons with many links | Still collapsed, at 200,000 writes a second |
| Starts spread over 10 s | Settled after 17 s, and the merge did not collapse. Chosen, with 15 s, for the cases that do not report the cold start |
| One recorder socket per namespace | Not tried. It would remove the search but double the walk |

The stagger is not always enough. With seed 1 the cold start settled, but the merge itself collapsed in the same way and had not
converged after 70 s. The first late hellos were at the hubs. With both the stagger and the higher priority, the same scenario
merged in 2.4 s with 57 kB on the bridge, so the lab now applies both. The other load differed between those two runs, and an idle
host was not tried. The five runs above precede the priority.

### Route replacement

babeld deletes a route before it adds the replacement, and a converged mesh still wrote about 3,000 routes a second. The live checker
found a missing route every few seconds, so a run could not end early, and a verdict taken at such an instant would have had no
`reachable_s`. For babeld only, an interruption younger than the timestamp uncertainty now counts as reachable.

## Yggdrasil

| Suspect | Evidence at 680 + 320, seed 721 | Change |
|---|---|---|
| Probes before convergence cause the long tail | With probes throughout, the 11 pairs across the bridge recovered one by one from 11 s on, and one had not after 60 s. With no probes for the first 20 s, 6 of them still failed then, and the last recovered after 34 s. The tail exists without probes; one run each cannot show whether they lengthen it | None |
| The host saturates | The load stayed below 90%, nearly all of it other jobs. The cold start took 9.1 s | None |
| No silent-cut figure | The checker classed loss as outage only after a walk over kernel routes | Any fault in the component starts an outage. At 50 nodes the median was 6.1 s |
| An error in its favor | The run that never converged reported 58.5 s, because its last probe was answered | Two whole cycles of the sample must be answered |
| Simultaneous dialing | Not suspected; the stricter rule exposed it. In 7 of 20 merges of 4 nodes, the bridge carried nothing for 18 s or more. Both ends dialed at once, both handshakes failed, and the lab's simultaneous start kept the retries synchronized. The runs above precede this change | Only one end of each link dials. All of 40 merges then converged: in 1.4-5.0 s beside RTNL waits of 1 s, and in 8.6-13.5 s beside waits of 2.7 s |

Two cases of the benchmark leave it out. In `join` it scored 0.02 s at 50 nodes, because 40 sampled pairs rarely include a joining node.
In `slow-merge` it never counted as reachable: its probes wait in the full queue, which those of the other daemons bypass.

## Running the benchmark unattended

The kernel deleted the namespaces of a 1,000-node run for 7 to 16 s after the lab had exited, and small runs beside it waited up to 15 s
for the RTNL lock. Each run now waits for that. Runs are not overlapped for the same reason, although Vento's are mostly idle.

A peer's merge ends 16 s after it has settled, which favors the peer: a later flap is not seen. Vento's runs keep their full length.
