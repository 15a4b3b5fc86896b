# A carrier loss made a link with a small MTU a TCP black hole

**Found by** the model tester of links. After a carrier loss of 2 s on a link with an MTU of 1,300 and a round trip of 80 ms, TCP stalled for 604 s.

**Cause.** The measured MTU ended with the adjacency. The next probe then waited 10 min, because a link with user traffic and a long round
trip counted as slow until its rate was measured, which its traffic prevented.

**Fix.** The MTU stays for 15 min after the adjacency. Only a slow link with a standing queue postpones its first probe, and only for 1 min, which also covers a neighbor
that returns with another address. The repetition interval of a fast link excludes its propagation delay.

**Test.** `test_reduced_mtu_outlives_a_carrier_loss`.
