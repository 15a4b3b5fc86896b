# A cold start on a slow segment sometimes took over 30 s

**Found by** a model developer, from the varying duration of `test_40_nodes_share_a_slow_segment`. With 40 daemons on 256 kbit/s, 9 of 54 starts of version 0.2.0 founded two to
four networks. One such start took 38 s and 47 renumberings to merge them, against 5 s for the others.

**Cause.** The best candidate founded a network after 0.7 s without hearing of a better one. On such a segment the handshakes overflow the queues, and each channel is paced at its minimum, so ranks take longer.

**Fix.** A node with a channel at the minimum pacing rate waits as long as one without neighbors. One of 27 starts then still founded two networks.

**Cost.** The other starts of that segment take about 11 s.

**Test.** `FounderElection.SlowSegmentDefersFounding`.
