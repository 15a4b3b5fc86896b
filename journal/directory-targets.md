# The targets of the directory and of the sessions

All figures are simulated, on seeds that no tuning had used unless marked, and with one seed unless several are listed.

| Target | Result | State |
|---|---|---|
| 100 first contacts across the new bridge in 2 s | 1.95, 1.90, 1.97 at 300 + 150 nodes; one of those seeds found the fix below. 2.03 at full size (median of five seeds), against 2.06 before | Met by 3,700 real daemons at `d3504cb6`: 1.86, 1.47 and 1.97 s, against 1.98, 2.12 and 2.69 at `9dca5f85`. No change of the directory aimed at it, and the gain is not attributed |
| 1,000 in 15 s | 13.8, 13.9 and 13.3 at 1,100 + 1,000 nodes with the peak profile, without a violation | Met at that size |
| 120 local lookups a second take under 2% of the bridge | 1.5 and 1.9% | Met |
| They do not slow those across | 1.21 and 1.21 s, against 1.36 and 0.73 without them | Within one or two retries |
| 1,000 flows of 0.15 packets/s across the bridge | No violation at 200 + 100 nodes. Their packets take no airtime there | Met at that size |
| A first packet in 3 and 6 round trips plus 30 ms | p90 2.1, p99 3.4 at 1,900 nodes and 100 a second; 2.8 and 6.7 at 6,000 and 200 a second. Neither had other traffic | p99 missed at 6,000. Not traced: one lost datagram costs a retry of 250 ms, which is 3.6 mean round trips. 40,000 was not run |
| A block moves without a message per pair | [Inside the block](block-moves.md) | Pairs with an outsider remain |
| A server with 6,000 correspondents uses 10% | 3.9%, with flows of 1 packet/s | Met |
| 99% reach it within 3 s of a reboot | [3.2 s](reboot-notices.md) | Missed |
| It moves without loss | Not run | |
| A gateway with 2,000 homes fails: p99 of 2 s | 1.25 s with 1,940 homes at 4 packets/s, 180 s after the last had begun | Met |
| 6,000 homes at 10% of a gateway | 3.6% in the last 5 s of a run in which 100 homes a second began, each with its first reply within 0.75 s. The simulator has only IPv6 sessions; [6,000 emulated homes](busy-gateways.md) with both versions took 6 to 11% of a real daemon | About met |
| Internet 5 s after a power cut | [6.9 s with 600 homes, 16.6 s with 1,900](late-gateways.md) | Missed |

## First contacts across a new bridge

In one seed, 21 of the 50 answers in one direction were lost, because the search had reached its owner before the route back. The next search then crossed a second later.
An answer now waits for that route, and the seed went from 2.8 and 3.5 s in two builds to 1.97.

What stands in the way: each direction carries about 23 kB of searches, answers, updates and acknowledgments, at the 13 to 16 kB/s that the flight limit of lookups allows. That is 1.5 s, after 0.15 to 0.4 s for the routes.
A quarter of those bytes are the updates of pairs that meet before the switch. Serving them last would delay the removal of the old locators, which is at its own target.

## Nearest groups first

Not built. Without a summary of each level 2 group, a first attempt that stays near costs every remote lookup a retry, and most random pairs are remote. That would break the target for first packets.
The limit on first attempts across a slow link already meets the target for the bridge. Summaries matter for the CPU instead: each search visits every level 2 group, so the searches per group grow with the whole mesh.
By estimate, 1,300 lookups a second among 40,000 nodes would take half of a router at each group's border. That is the next redesign, and `first_packet_bench` can measure it.

## One search for names and addresses

Not built. The two differ in more than their code:

| | Address | Name |
|---|---|---|
| Visits | Two level 1 groups of each level 2 group | Every level 1 group |
| Replies | Only the owner | Every group, since one match does not show that a name is unique, and no match does not show `NXDOMAIN` |
| State on the way | None | A step for each level, which merges the replies |

Hashing a name to the replicas of an address would make its search up to 32 times smaller. But a missing record would then give a wrong `NXDOMAIN` or hide a conflict, where today the group's routes list the members that a replica has to ask.
Routers of 0.3.0 publish and answer only the present way, so it would have to stay beside the new one. It can go when they need no support, with a per-group proof that all members have published.
