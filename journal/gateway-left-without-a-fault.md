# Four homes left a working IPv6 gateway

**Open; the cause is narrowed down, but not found.** A model's record check of 22 real daemons found it in one of five runs, on a host with a load average of up to 33.

**Symptom.** 36 s after the last fault, four homes changed their IPv6 gateway within 0.3 s. Their IPv4 sessions stayed, no packet was lost, and no TCP connection ended.
The failing run kept no logs. Sixteen more runs with that seed did not show it.

**What is known.** No fault of the run touched a gateway's daemon or uplink. All four homes use that gateway in four of six recorded runs.

| Suspect | Result |
|---|---|
| The IPv6 health check failed | Fits. Dropping only that gateway's IPv6 echo replies for 6 s gives the same report; 2 s does not, because TCP acknowledgments extend the timeout |
| `no_forwarding`, `no_route` or `no_firewall` | The gateway would have refused for good, which ends TCP connections. The review did find [a bug in the forwarding probe](forwarding-probe-after-a-pause.md) |
| The wait for advertisements | It drops packets, and does not withdraw |
| The gateway's daemon lacked processor time | 70 s of random pauses of up to 4.8 s changed no gateway, and broke checks that held in the failing run |
| The host's neighbor table overflowed | Its counters show no overflow since the boot |

Why the echo replies were missing is unknown. One candidate is outside the daemon: Linux sends the ICMPv6 replies of all network namespaces through one socket for each processor
(`ipv6_icmp_sk` in `net/ipv6/icmp.c`), so another test's queued packets might exhaust it. That is unconfirmed: over 15 minutes of echo requests on every processor of the busy host lost none.

**Test.** None.
