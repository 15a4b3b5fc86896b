# A stable address stayed unreachable behind several marginal links

**Finder.** A model tester of the core, in simulated campaigns (`mixed` 77000227, `radio` 20200167).

**Symptom.** A flow to a stable address lost every packet for up to 30 s and more, although the locator was routed. In seed 20200167 the mesh had been stable for 63 s.

**Cause.** The paths had marginal links, and delivered a few percent of the packets. Queries arrived, because searches are relayed reliably.
Answers, direct queries and move updates are datagrams, and almost all were lost. In 20200167 no confirmation was answered for 120 s, so the cache entry and its route expired,
and the next lookup took 8 s. The simulator exempts flows from configured loss; a real flow would lose most packets on such a path anyway.

**Fix.** From its third transmission on, a message also travels once a second as a `RelayedDatagram`. Each daemon passes that to the next hop of the locator over the control channel.
The receiver uses it only if it has crossed a lossy link. Where a firewall drops the datagrams, a lookup therefore still fails, and the sender of a packet gets an error.

**Result.** Of 100 simulated seeds of a chain with three links of 75% loss, none has an outage now. Before, 4 of 6 had one.

**Cost.** Up to one message a second per unanswered exchange, inside the budget of control traffic. A link with a backlog of 100 ms drops it, unless that link is lossy. So does a router that runs 0.2.0.

**Tests.** `test_lookup_crosses_three_marginal_links` (simulated), `test_lookup_succeeds_although_a_lossy_path_drops_every_datagram`.
