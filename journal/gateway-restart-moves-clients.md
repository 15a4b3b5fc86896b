# A gateway's restart moved its clients

Found by the model tester of gateways and that of request histories. After a start of over 1.45 s, a healthy gateway refused its
clients. A stop of 2.5 s moved a client whose flow got no replies.

**Cause.** The time for the first health checks counted from the start of the process. And only the daemon answered a client's
probes.

**Fix.** That time counts from the first probe, without pauses. Table 123 records the announced prefixes, which stay announced
meanwhile, after a reload too. A client whose probe is unanswered also pings the gateway's stable address, and waits up to 10 s
while the kernel answers. That needs `CAP_NET_RAW`.

**Tests.** `test_restart_of_the_gateway_keeps_a_one_way_flow`,
`test_restarted_gateway_keeps_announcing_until_its_first_probes_time_out`.
