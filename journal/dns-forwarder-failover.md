# The DNS forwarder stayed with a failed server

**Found by** the model testers of the directory and of field conditions.

**Symptom.** LAN hosts resolved no Internet name if the first server answered `REFUSED` or `SERVFAIL`, or was silent at over 32 queries a second, although the second worked.

**Cause.** Any response counted as a success, and so did a query that a newer one displaced.

**Fix.** A query goes on to the next server after such a response, an ICMP error or 1 s of silence, and still accepts a late answer of the first.
The server that answers is asked first for 30 s. It is not preferred for good, because one failed name would otherwise override the operator's order. A displaced query counts as a failure.

**Cost.** Up to three sockets for each of the 128 pending queries. While the first server is silent, the queries of one second in every 30 wait 1 s.

**Test.** `tests/daemon/test_daemon_dns_forwarding.py`.
