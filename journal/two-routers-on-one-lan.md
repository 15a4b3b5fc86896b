# Two routers on one LAN broke IPv6 TCP

Found by the model tester of field conditions. Hosts sent through one router with the other's prefix, and the other dropped the
replies.

**Cause.** Each firewall saw one direction.

**Fix.** A router reads the other's advertisements, and routes packets with that source prefix to it (table 124).

The first attempt looped: one router had accepted the other's advertisement before it got `lan-interface`, and used it as an
uplink. A mesh router's advertisement on the LAN, known by its low preference and hop limit of 255, therefore makes no uplink, and
the other router's own address is not handed back. On a LAN that also has an ordinary router, the kernel still accepts both
advertisements.

**Tests.** `test_host_uses_either_prefix_through_either_of_two_routers`.

**Follow-up.** The model tester of the edge fixes found that the packets were dropped if the first router was the other's gateway,
since it had tracked them on their way out. They pass untracked.
Hosts also kept the prefix of a failed router for 30 min. Ending the hand-over did not help, since the replies had no route to the
LAN. The other router probes it with neighbor solicitations, and deprecates its prefix. The case `gateway` of the test covers both.

**Open.** An owner's firewall that admits the LAN only with `ct state new` drops the untracked packets. The replies never pass this router, so no tracking can
call them `established`. Three designs were tried as nftables rules beside real daemons, once each with UDP and TCP, against four forward chains:

| Design | Admits only `new` and replies | Drops `invalid` | Drops `new` TCP without SYN | Drops that host |
|---|---|---|---|---|
| Untracked, as now | Both fail | Pass | Pass | Dropped |
| A tracking zone of their own | TCP fails | TCP fails | Pass | Dropped |
| One zone for SYN, one for the rest | Pass | Pass | TCP fails | Dropped |
| `fwd` at the LAN interface's ingress | Pass | Pass | Pass | **Not dropped** |

Each breaks a firewall that works today, so none was adopted. `test_stateful_firewall_passes_packets_to_the_other_router` is expected to fail.
