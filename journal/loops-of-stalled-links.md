# Loops after false suspicions

**Open.** The model that ran 6,000 daemons on 1,000 machines found it: that run had 635 violations, with loops of up to 7.6 s.

It needs no large mesh. In a **simulated** ring of 33 nodes in groups of four, a third of the links hold back their control packets for
0.6 s, once in 10 s. Routes then loop for up to 0.33 s, dozens of times in two minutes. Of 39 simulated runs of 17 to 50 nodes with stalls of
0.6 to 2 s or dropped control packets, 36 violated a promise, and the longest loop lasted 1.7 s.

The causes that are known are under "Open" in [false-suspicion.md](false-suspicion.md). No further fix was attempted.

`test_stalled_links_cause_no_loop` in `tests/campaign/test_load_limits.py` is expected to fail.
