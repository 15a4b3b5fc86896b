# Faults across a filled link

**Open.** The model that worked on slow links found it: 6 of 60 runs of `bench/generate-filled-bridge` failed, two of them by a rule of split repair.

With the released simulator, 6 of the seeds 4001 to 4060 fail, all by `traffic_continuity`. In one, a stable address is also out for over 30 s.
None of them misses a rule of split repair. No change is known to have fixed that, so it may only be rare.

`test_faults_across_a_filled_link_break_no_promise` in `tests/campaign/test_load_limits.py` is expected to fail. It shows the lost packets,
and would show a missed split rule.
