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
| The model that wrote the second correction | Below 1.5 Mbit/s, a link at over half of its rate took up to 30 s. Every loaded link was assumed to have 1,200 packets queued. The idle far end, which sees that nothing arrives, took the near end's retries for a passed test | A queue beyond the interface holds only what was sent above the link's rate. The full allowance remains while the socket's own requests are queued in this host (`TIOCOUTQ`), or much traffic arrives. Retries make the far end probe | `test_defect_of_a_slow_link_at_most_of_its_rate_is_found_in_time`, `test_stopped_queue_of_a_loaded_bridge_is_found_in_time`; `test_burst_in_the_queue_of_a_loaded_bridge_is_no_defect` guards the allowance |

The last correction has a cost: a radio that suddenly delivers well under half of its known rate can become suspect until its first reply arrives.

## Still open

Below 1.5 Mbit/s, a stopped queue takes up to 30 s if the opposite direction is overloaded. Each exchange then crosses a queue that may hold 1,200 packets, so neither end can
expect a reply sooner. Telling the two apart needs a test of one direction: the neighbor would have to report the requests that arrive, which the protocol does not carry.
`test_stopped_queue_opposite_an_overloaded_one_is_found_in_time` is expected to fail.
