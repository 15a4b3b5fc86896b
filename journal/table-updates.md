# Updating the routing tables by subtrees

Figures are **simulated**, from one seed.

**Problem.** After a power loss of 570 of 6,000 real daemons, about 25 routers with 13 to 36 neighbors stayed at their CPU limit for minutes. Each change of an export or a network
recomputed the kernel table, and each timer of a permit evaluated all permits.

**Change.** A route affects only the longer prefixes inside it. The scopes report the changed destinations, and the selection, the permits and the aggregation each update those subtrees.
A permit has its own deadline, and its subtree is evaluated only if its outcome changes. In meshes of up to 100 nodes, the simulator compares the result with a complete update.

The last two thirds of the profile of 1,960 peak nodes, in the 10 s after a regional power loss. Each row adds to the previous. Shares are of the samples in the functions themselves.

| Build | `KernelTable` and the aggregation | `PermitTable` | Tree iteration, of all modules |
|---|--:|--:|--:|
| Before | 5.0% | 10.3% | not recorded |
| Subtrees, and a deadline per permit | 2.9% | 11.0% | 4.1% |
| Longer permits only after a changed outcome; a sorted set of ended originations | 3.0% | 6.7% | 2.3% |

I expected the first step to be enough. But a route over a failed link waits for its permit for seconds, and every change inside such a route evaluated all of it.

**What it does not show.** The busiest node of that scenario is at 25 to 27% in all three builds, so the scenario does not reproduce the saturated routers.
What remains is the number of updates: 300 connected nodes each founded a network, and every /80 and every export reaches every router.
`admit_exports`, `update_default_hops` and `RouteScope::list_routes` still run in each pass, and are 1 to 2% each.

**Open, from a review.** The comparison covers the entries and the kernel routes, but not the selection or the permits between them, and no node with a CPU limit.
`KernelTable::Input` has the number of peers, and misses one that replaces another in the same poll. `Outcome` omits `is_optional`, which only changes a drain time.
A waiting retirement scans all permits in each poll.
