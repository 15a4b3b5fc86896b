# Runs that were not judged counted as passed

The model that reviewed weakened checks found it. Four larger runs had counted as passed with `group_connectivity` inconclusive.

The report had the status of each promise, but its readers looked only at `passed`, which means that there is no violation.

| Reader | Fix |
|---|---|
| `vento-sim campaign` | Lists each inconclusive seed, and counts it neither as passed nor as failed |
| `bench/run-acceptance` | Prints `INCONCLUSIVE` and the observations in place of `met` |
| The table of `bench/run` | Counts the runs with an inconclusive promise |
| The summary of a run | Prints inconclusive observations. Lists stable addresses as `untested` if no flow went to one, as in a lab without `/dev/net/tun`; the report has `stable_addresses_tested` |

Exit statuses are unchanged: an inconclusive observation is no violation, and failing on it would make the tests depend on the host's load.
The audit needed no change. With only `starved` findings, `run_audit.py` exits with 2, and its test is reported as skipped, with the findings.

Tests: `Verdict.NamesAnInconclusiveObservationOfARunWithoutViolations` and `TrafficTest.StableAddressesAreUntestedWithoutAFlowToOne`.
