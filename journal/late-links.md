# A detour before the suspicion

**Problem.** Detection took 300 ms of a failover's 360. Its floor of 250 ms exists because [a false suspicion](false-suspicion.md) can export groups and saturate the mesh.

| Option | Verdict |
|---|---|
| A lower floor on links with an alternative | Not built. Two such links that stall together still split a group, and safety would depend on knowing the alternatives |
| **An earlier state that only adds to the cost** | Kept. It needs no rule in routing, and a wrong one causes only route updates |
| Probes of a burst back to back | Not built. The receiver answers a batch once, so the loss of that answer is not repeated |
| Counting the burst as retries | Not built. Three retries end the adjacency of a rebooted neighbor, before an answer could arrive |
| An early hint that makes other links suspect at once | Not built. A hub that is silent for 100 ms would export its groups |

## Results

Typical / worst outage in seconds, with flows of 100 packets a second on the radio profile.

| | Before | After |
|---|---|---|
| **Simulated**, 200 nodes, seeds 1 to 4, probes every 30 ms: silent cuts | 0.33 to 0.36 / 0.47 | 0.05 to 0.07 / 0.39 |
| The same, hubs lose power | 0.34 to 0.39 / 0.52 | 0.07, 0.10, 0.32, 0.33 / 0.44 |
| Real daemons, 30 nodes in a dense mesh, seeds 11 to 13: silent cuts | 0.29 to 0.45 / 0.47 | 0.08 to 0.10 / 0.17 |
| The same, hubs lose power | 0.29 and 0.34 / 0.38; one run had no outage | 0.05 to 0.09 / 0.12 |

The real runs were side by side on a busy host, and their second column includes other changes to routing. The simulated outages of 0.3 s and more match the time of a suspicion,
which a detour that leaves the group waits for; we did not trace them.
With 100 real daemons, the typical outage of three runs was 0.09, 0.10 and 0.33 s for cuts and 0.28 to 0.34 s for hubs, against 0.15 to 0.17 s for BIRD with BFD. **The target for hubs is missed there.**
With half of 30 routers on 0.3.0, hubs cost 0.12 to 0.23 s, but loops lasted 23 to 175 ms, against at most 20 ms with 0.3.0 alone.

| **Simulated**, 150 nodes, 40 flows, four seeds: undelivered packets | Before | After |
|---|---|---|
| 10% loss on every link | 0 | 0 |
| A third of the links stall for 0.1 s | 0 | 0 |
| For 0.5 s | 0, 1, 26, 0 | 0 |

Neither runner has jitter. Between two link layers with 10% loss and 50 ms of jitter, `LossAndJitterAreRarelyLate` allows one late link in 5 min. With one probe fewer in the burst, one seed had two.

## Cost

- At 30 ms and 3% loss, a link sent 5,121 bytes a second without its echo requests, against BFD's 5,169. The interval is therefore 36 ms.
- With 600 exchanges a second for each router, the busiest CPU of a simulated peak merge rose from 8 to 13% to 20 to 28%. The budget is now 333; that was not measured again.
- The mean control traffic of those merges rose from 1.2 to 1.9 kB/s, and simulations with traffic take a fifth longer.

**A wrong guess.** Every silence that ended counted as a round trip. Since adjacencies last 9.5 s, a real cut of 2 s then delayed the detection of the next to 0.78 s, against 0.24 s with 0.3.0.
A silence that no threshold could outlast no longer counts.

[probe-budget.md](probe-budget.md) and [confirmed-hubs.md](confirmed-hubs.md) have the later changes.
