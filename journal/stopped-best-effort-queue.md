# A link that delivered only control packets stayed in use

**Found by** the model tester of field conditions. In a triangle, one interface passed only DSCP CS6, like a radio whose best-effort queue has stopped. Traffic was lost for all 90 s observed.

**Cause.** Every liveness probe has control priority, so none tested the queue that user packets take.

**Fix.** `BestEffortProber` compares echo requests with and without priority, and makes the link suspect if only the former are answered. It also probes idle
interfaces, because one whose queue has stopped transmits no user traffic and so looks idle.

**Alternatives.** Link probes without priority would give up the purpose of that priority, and would count the drops of a full queue as link loss.
Unanswered requests alone cannot tell this defect from a firewall.

**Cost.** About 20 B/s in each direction of an idle link, and 60 B/s on a busy one. In one run each with 40 real daemons, `cold-start` had 82 B/s of idle traffic per
link direction (the target is 75), and `idle-segment` 22 frames a second instead of 8.9. On a slow or idle shared segment the neighbors take turns, so a queue that stops for only one of N is found up to N times later.

**Corrections.** The model tester of the link fixes found two faults in the first fix. Uploads into `pfifo_fast` delayed the requests for longer than the retries, so a link that runs near its rate
gets a minute. A busy segment of 12 took 29 s, so a fast one probes each neighbor every 6 s (`test_defect_of_any_neighbor_on_a_busy_segment_is_found_in_time`).

**Tests.** `test_routes_avoid_a_defective_link_until_it_recovers[best_effort]` and `test_filtered_echo_requests_are_no_defect`.
