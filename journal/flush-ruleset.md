# A firewall reload ended connections and opened the LAN

Found by the model tester of clients. After `flush ruleset`, a gateway reset its clients' downloads, and a mesh node connected to
a LAN host.

**Cause.** Until the next poll the kernel forwarded without a filter. Without any translation chain, it took the server's segments
for its own.

**Fix.** A faster repair cannot help, since one segment suffices. A second table, which the daemon's socket owns and the flush
skips, filters and translates the first packets of connections. The main table has no owner because it must outlive the daemon,
which `NFT_TABLE_F_PERSIST` allows only since Linux 6.9. The second table's name ends with a space, so that a saved ruleset names
another table and still loads. Cost: a second transaction for each change. A kernel before 5.13, or a flush while the daemon is
stopped, has no protection.

**Tests.** `test_flush_of_the_ruleset_neither_opens_the_lan_nor_ends_translations`.

**Follow-up.** The model tester of the edge fixes found that a flush also reset the connections through a former gateway. Their
marking rules have such a table too (`test_flush_of_the_ruleset_keeps_connections_on_the_former_gateway`).

**Without a daemon,** nothing restored the table. Routing now fails closed. Rules divert forwarded packets whose mark is 0, and the table marks
those for the time of the route lookup.

| Obstacle | Solution |
|---|---|
| Other programs' marks and rules | The table marks only unmarked packets, after their chains, and clears the mark before their next ones |
| Reverse path filters look routes up without the mark | The LAN's routes in table 130 lead through the LAN interface to an address that no host has. The rule for table 129 matches the tunnel ID |
| A rollback to 0.2.0, which sets no mark | The rules only select tables, and 0.2.0 removes their routes. Flows lost at most one packet in one run |

`NFT_TABLE_F_PERSIST` was rejected by reasoning: the table loses its owner with the daemon, and a flush then removes it.

Cost: a rule for each interface of a node with a LAN, and bit 28 of the packet mark. After such a flush, a gateway serves no sessions and the LAN gets no
replies until a daemon runs, even if another firewall would translate them. A packet with another program's mark, or one that an earlier rule routes, is not
diverted. Neither is a hop-by-hop packet to a network other than the LAN's subnets; the neighbors' routes for those end with the adjacency.

Tests: `test_flush_of_the_ruleset_without_a_daemon_keeps_the_lan_closed`, `test_firewall_mark_disturbs_no_reverse_path_filter_or_other_mark`.

**Still open:** packets with another program's mark or rule. `test_flush_without_a_daemon_keeps_the_lan_closed_beside_policy_routing` is expected to fail.
