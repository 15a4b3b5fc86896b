# Faults across a filled link

**Open.** The model that worked on slow links found it: 6 of 60 runs of `bench/generate-filled-bridge` failed, two of them by a rule of split repair.

With the released simulator, 6 of the seeds 4001 to 4060 fail, all by `traffic_continuity`. In one, a stable address is also out for over 30 s.
None of the seeds 4001 to 4399 misses a rule of split repair. Nor does any of 1,073 similar runs of 20 to 60 nodes, although four of those
broke a working route for over 1 s. No change is known to have fixed the split rules, so they may only fail rarely.

In five failing runs of the test's eight seeds, the listed violations were all of `traffic_continuity`, and the walk at the first loss was delivered. In the one that we traced, the queue of the
bridge overflowed: the flows take 99% of its rate, and control traffic up to 12%.

## Lost packets

In five traced seeds, the queue of the bridge overflowed for 30 s to 4 min after a fault. The flows leave 62 B/s, of which hellos and probes take 25, and the queue holds 16 KiB.
A full queue therefore needs at least 4 min to drain, and until then each control packet displaces a user packet. One lost packet is 2% of a migration window of 1 s.
Control traffic peaked at 14 to 33% of the rate in those runs.

No design avoids that for every sequence of faults. A repair must cross the link within 30 or 60 s, the link has 3.7 kB to spare in 60 s, and faults can follow each other faster than the queue drains.
That does not show that these five faults need as many bytes as they take.

## A restart at the end of the link

One seed broke a route, and two chains of four nodes show the same. With a full queue the round trip is 4 s, and a handshake and the first routes take 6 s or more. The timers of a restart are shorter:

| Timer | Effect |
|---|---|
| Inherited routes last 4 s | The restarted daemon removes its routes across the link |
| A neighbor keeps the previous daemon's routes for 4 s | It removes those in the other direction |
| A reclaim without a quorum lasts 3 s | If the quorum is across the link, the node renumbers |

In 12 **simulated** runs with a restart of 1 s, 5 broke a route and the other 7 renumbered nodes. We kept inherited routes for up to 12 s while the handshake with their next hop ran, or its
routes were pending. The next timer then ended the routes: 6 runs broke one, and 8 renumbered nodes. The change was not kept. All three timers would have to follow a round trip that the new daemon has not measured yet.

In another run, a stable address was out for over 12 s after a move. The mover's drain was not held for the correspondent across the link. That was not traced further.

`test_faults_across_a_filled_link_break_no_promise` in `tests/campaign/test_load_limits.py` is expected to fail. It shows the lost packets,
and would show a missed split rule. `test_restart_at_a_filled_link_breaks_no_route` is expected to fail too.
