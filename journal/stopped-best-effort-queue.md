# A link that delivered only control packets stayed in use

**Found by** the model tester of field conditions. In a triangle, one interface passed only DSCP CS6, like a radio whose best-effort queue has stopped. Traffic was lost for all 90 s observed.

**Cause.** Every liveness probe has control priority, so none tested the queue that user packets take.

**Fix.** `BestEffortProber` compares echo requests with and without priority, and makes the link suspect if only the former are answered. It also probes idle
interfaces, because one whose queue has stopped transmits no user traffic and so looks idle.

**Alternatives.** Link probes without priority would give up the purpose of that priority, and would count the drops of a full queue as link loss.
Unanswered requests alone cannot tell this defect from a firewall.

**Cost.** About 11 B/s in each direction of an idle link, and 60 B/s on a busy one. On an idle shared segment the neighbors take turns, so a queue that stops for only one of N,
which has N neighbors itself, is found up to N times later. User traffic ends that.

**Tests.** `test_routes_avoid_a_defective_link_until_it_recovers[best_effort]` and `test_filtered_echo_requests_are_no_defect`.

## Corrections

| Found by | Symptom and cause | Fix | Test |
|---|---|---|---|
| The model tester of the link fixes | Uploads into `pfifo_fast` delayed the requests for longer than the retries, and looked like a defect | A link that runs near its rate gets more time | `test_long_best_effort_queue_is_no_defect` |
| The same | A busy segment of 12 took 29 s | Each neighbor is probed every 6 s | `test_defect_of_any_neighbor_on_a_busy_segment_is_found_in_time` |
| A model tester of the operator's tools | That time was 1 min at any rate, so 6 Mbit/s on a link of 10 were lost for as long | It is the time of 1,200 full packets at the load, at most 26 s. Below 1.5 Mbit/s, a link at over half of its measured rate still takes over 12 s | `test_defect_of_a_link_at_most_of_its_rate_is_found_in_time` |
| A model developer | A slow segment took minutes. Each link had only its own share of the pacing rate, and collected its own 16 replies | A link may use the whole interface's, and the links pool their replies. MTU probes pause on a defective link, since their load passed for a queue | `test_defect_on_a_slow_segment_is_found_in_time` |
| `cold-start` of the benchmark | Idle traffic was 82 B/s, against a target of 75. Both ends tested both directions | An end that gets the other's requests sends none | `test_one_end_of_an_idle_link_sends_the_requests` |
| A model tester of the link fixes | Plain traffic made a healthy link defective for up to 11 s. Only the present load, at this end's rate, gave a queue time to drain. A burst has left the sender while a bridge still holds it, and the receiver of 30 TCP connections knew only the rate of its own, faster direction | The allowance also covers twice what was sent above the link's rate. An end that mostly receives allows for 1,200 packets at the received rate, and leaves an earlier verdict to the sender | `test_burst_in_the_queue_of_an_asymmetric_bridge_is_no_defect` |

The last correction has a cost: a queue that stops right after a burst, or between two ends that both mostly receive, can take up to 30 s to find.

## Still open

A queue that only other hosts fill looks stopped to an end with little traffic of its own, such as an idle station of an access point. If a burst holds its request for over 3 s,
the link is suspect until the reply arrives. We tried to detect the busy medium from the round trip of the requests with priority, but behind `tbf` with a full `pfifo_fast` it rose by
less than 0.1 ms. The full allowance on every slow link would break the limit of 12 s for a real defect. `test_burst_of_another_host_in_a_shared_queue_is_no_defect[lightly_loaded]` is expected to fail.

Below 1.5 Mbit/s, a link at over half of its rate takes up to 30 s. Until the first request leaves a working queue, that queue and a stopped one both answer only the requests with priority.
In `test_long_best_effort_queue_is_no_defect` that lasts up to 16 s, so any limit of 12 s on these probes lets load move routes. Telling the two apart needs the neighbor's count of the
packets without priority that arrive, which the protocol does not carry. `test_defect_of_a_slow_link_at_most_of_its_rate_is_found_in_time` is expected to fail.

## Failed attempt

We limited the allowance to what the interface had sent above the link's rate, and made an idle end probe when it received retries. A stopped queue was then found in 7 s instead of 28.
A model tester of that change showed that plain traffic made healthy links defective and moved their routes: downloads to another station of an access point in 11 of 11 runs, and
another router's traffic in a shared bridge in 10 of 10. Neither end sees what fills such a queue, so we undid the change.
`test_burst_of_another_host_in_a_shared_queue_is_no_defect[loaded]` fails with it.

The allowance for inbound load relies on the neighbor to test its own direction, which 0.2.0 does not. Beside such a neighbor, a model tester measured 26.6 s instead of 4.1 s with 300 kbit/s of inbound UDP.
We keep the allowance, since without it plain downloads make healthy links defective.
