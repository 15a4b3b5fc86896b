# TCP stalls after an outage

**Open.** The model that audited real daemons found it: TCP connections stalled for 19 to over 127 s while UDP worked.

Three daemons show it. After an outage of 15 s and one lost segment, the retransmission timeout is 26 s.
`tests/daemon/test_tcp_recovery.py` is expected to fail.
