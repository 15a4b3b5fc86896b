# Packets to a removed locator looped

**Fixed in part.** The [triage of churn storms](failure-triage.md) found it. All figures are **simulated**.

**Symptom.** Packets to a locator that nobody has any more looped for 2 to 4 s, and directory datagrams could then fill a link.

| Cause | Fix |
|---|---|
| A node advertised its position under a prefix that was being removed, and sent the packets back along its default hop | It has an `unreachable` route for that locator |
| A stale route led to a neighbor that had left the group, or to its origin, which had returned with another locator | The route ends |
| A route that had never had a settled next hop kept its last one, while its neighbor returned to a settled hop through it | It ends after 0.3 s |
| A link delayed the withdrawal of an exported locator, and its origin returned the packets | The origin [drains it too](slot-reused-during-export-drain.md) |
| A default hop led to a member that forwarded the group's prefix back | Only a leaf has such a default hop |

In six churn storms of 100 nodes, the loops of over 0.2 s fell from 47 with a sum of 93 s to 12 with 8.5 s.

**Cost.** A group move writes two more routes on each node. A restart within 1 s after a route appeared keeps it for only 0.3 s, unless the neighbors wait for that daemon.

**Tests.** The tests of stale routes, default hops and removed prefixes in `kernel_table_test.cpp`.

## Open

Loops of up to 2 s remain. In one, a node of a failed group
kept a default hop to a neighbor that forwarded the group back. A leaf must keep that hop, because it stands for all the exports that the leaf filters.

`test_routes_to_removed_locators_do_not_loop` in `tests/campaign/test_split_limits.py` is expected to fail. Its first version could not pass: it took each neighbor's
live locator for a loop, and ignored power losses and failed links.
