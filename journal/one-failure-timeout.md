# One failure timeout

A busy link lost its adjacency after 1.1 s of silence, and with it its routes, messages and waves. Suspicion moves the traffic after 0.3 s anyway, so the short timeout gained
little, and five rules existed to postpone it: for idle links, for a neighbor that is still heard, for one that probes slowly, for a stalled daemon, and for a burst on a shared interface.

Now the adjacency ends 9.5 s after the first unanswered packet, which was already the limit for a stalled daemon. Those five rules are gone.

| Still separate | Why |
|---|---|
| A daemon that has exited: 4.5 s | Nothing reroutes behind it |
| Short leases: a sixteenth of the lease | A voter has to be replaced well within it |
| Loss and queues lengthen the timeout; arriving frames postpone it up to 57 s | Otherwise marginal and full links flap |
| 11.3 s without any packet | The promise of 12 s, on idle links |

| Simulated, 1,000 seeds: median / worst | Before | After |
|---|---|---|
| A silent cut of a busy link ends the adjacency | 1.1 / 1.2 s | 9.6 / 9.6 s |
| Of an idle link | 4.5 / 5.8 s | 9.8 / 11.3 s |

Three of the campaign's 611 seeds failed with the change. Two of them also failed without it, and the third was a missed wakeup in the path search.

Retries used to count towards the failure, so they could not slow down. They now double while the neighbor's kernel answers: a leaf sends under 16 packets during a stall of 9 s.

What it costs:

- A coordinator that loses power is replaced about 8 s later, because elections follow adjacencies. That was not measured on its own.
- A hub that reboots within 10 s finds its former adjacencies still up. They now end before the new ones are announced, or each leaf would have two neighbors.
- The route changes of a lost adjacency can coincide with the hub's return. With the former stale routes, 80 leaves made 2,000 to 3,100 changes, above the 1,600 that a test allows.
- Field 29 is still sent, since version 0.3.0 has the short timeout.
