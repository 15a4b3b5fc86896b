# Sharing the DNS tables under overload

**Problem.** The forwarder had 128 exchanges, and a further query displaced the oldest. Once the rate times the server's delay exceeded 128, each
query was displaced just before its answer came, so nobody got one. Pending mesh names had a table of 128 that one host could fill.

| Option | Result |
|---|---|
| Displace the oldest (before) | 0 of 2,000 queries answered at 200 a second and 0.8 s of delay, in three runs of real daemons |
| Reject when full | Not built. Begun work finishes, but the fastest sender gets nearly every free entry |
| A waiting queue per client, served in turn | Not built. A host whose names time out holds all entries for 4 s, and the queue needs its own bound and timeout |
| Displace the newest query of the largest client | Not built. It discards begun work |
| A client's limit is four times the free space, with 256 entries (chosen) | 2,000 of 2,000 in three runs, alternated with the above |

That load needs 160 entries, so the larger table alone explains its result. The rule is what the tests show: of 400 queries that are pending at once, the
first ones are all answered, and so is another host's; three busy clients converge to 31% of the table each.

Displacement had also been how a silent server was noticed under load. A rejected query now sends its client's oldest one on to the next server.

**Limits.** A client is a source address, so a host with many addresses counts several times, and all hosts behind dnsmasq count once. Four clients that
each send a burst at the same time can fill the table until the first answers arrive.

**Test.** `test_flooding_client_displaces_neither_its_own_queries_nor_another_client`, `fair_share_test.cpp`.
