# What stands in the way of the routing targets

Figures are **simulated** unless they say otherwise. Except for the restart, the first table collects earlier measurements, and none was repeated for it.

## Missed targets

| Target | Measured | Obstacle |
|---|---|---|
| No loop in any campaign kind | About 1 seed in 200 had one, of up to 2.3 s, before two causes were fixed | The rest follow a reboot. A rebooted router does not know its former users, and a user cannot tell a reboot from a stall. That needs the [ingress fence](withdrawn-routes.md#open-in-order) |
| A clean restart loses no packet | `RollingRestart` fails in 2 of 400 seeds, and in 1 with `9dca5f85`. The one traced, the random mesh with seed 4, has no route for 5 ms | On links with 15% loss, the neighbors suspect the stopped daemon, and its group has no owner. One reaches it only by the /120, which turns `unreachable` just before the new daemon's /128 arrives. Why it kept no earlier /128 is not traced |
| No more undelivered packets than 0.3.0 | Flapping carriers: 8, 19, 15 against 3, 15, 14 | Each detour waits a round trip for its permit. A node would have to keep its second-best neighbor's offer |
| No violation while links stall | None in 200 nodes with stalls of 4 s; 14 in nine seeds of [stalled regions](silent-default-hop.md) | Those are not traced |
| Failover in 70 ms, and at worst 200 ms | Hubs: 80 to 120 ms, at worst 0.91 s. Real daemons: 0.09 to 0.33 s for cuts | [Detection, the second hint and the permits](confirmed-hubs.md#what-stands-in-the-way-of-70-ms) add up to 75 ms or more. The tail is a [default hop to the dead hub](silent-default-hop.md), whose quicker change broke stalled regions |
| No false failover at 10% loss with 50 ms of jitter | None with the loss alone | Neither runner has jitter. Only two link layers are tested with both |
| `internet_outage_p99_s` of 0.5 s | 0.5 s for links, 2.0 s for hubs; one seed each | Not traced. The default hop above explains up to 1.3 s |
| Stretch of 1.1 to gateways and 1.4 between pairs, after churn too | Met after a cold start. Grown router by router: 1.28 and 1.49. Leipzig and Aachen: 1.20 and 1.14 to gateways | [The slow links are inside the level-1 groups](gateway-shortcuts.md#open), so only routes to single homes or groups that re-form can help. Sixty days of churn were not run with these costs |
| A drained link loses its traffic | Only that to gateways | [Built, and not kept](gateway-shortcuts.md#drained-links-built-not-kept): a permanent exporter is taken for a fault elsewhere |
| Flows spread over parallel links | Not built | A prefix has one next hop and one permit. Several need a rank below the node's own from each, and multipath routes in the kernel module and both runners |

## What the permits have not replaced

Permits prevent loops. They do not choose a route, and so cannot prevent drops. The four that stay were not measured again without them, so their reasons are from reading the code.
The only figures are [earlier ones](withdrawn-routes.md#holds) for the selection delay: without it on fast links, hub reboots lost 1,627 packets instead of 1,792, for 5% more control packets. [Carrier losses](loop-free-routing.md#each-step) lost the same, for 20% more.

| Mechanism | State |
|---|---|
| Usage reports | Deleted. An empty field marks a neighbor as 0.3.0 |
| Export drains | Deleted. What remains answers the withdrawals of 0.3.0, which forwards by an export until then |
| Selection delay | Stays. It saves control packets, which are the limit on slow links and slow routers |
| Queries | Stay, only for a retirement: adjacent identities must not each take the other for the remaining origin. 0.3.0 needs the answers too |
| Stale routes | Stay. They carry the traffic while a neighbor's daemon restarts |
| The restart filter | Stays. A restarted daemon would hide its inherited routes behind an `unreachable` one, which needs no permit |
