# A test's client chose the far gateway

**Found by** two runs of the system tests, one at a load of over 100 and one while a hypervisor took 20% of the processors. In the set-up of a test in
`test_daemon_sessions.py`, a router opened its first session with the gateway two hops away, although the adjacent one had announced earlier.

**Probable cause, not reproduced.** The tests took one hop for nearer than two, but link costs are measured. A sender that is preempted during its
packet train can make a fast link cost 64 instead of 16, until the next train. No cost differed in 120 set-ups beside busy loops, nor in 24 with pauses of the daemons.
The adjacent gateway's route may also have been late.

**Change.** These set-ups configure equal link costs, and wait for the default route to the adjacent gateway before their first packet. No assertion, fault or timeout changed.

**Open in the daemon.** A session stays with its gateway, so a cost that is wrong for a moment can leave a home with a farther gateway than necessary. These tests no longer show that.

**Second look.** With the default costs, the 40 set-ups passed twice, and two failed in a third run, at loads of 50 to 100 on 32 cores. A veth link measured 2 in most readings, but also 3 and 4,
so one hop can equal two. In one failure a gateway three hops away took a fixed prefix from one at two hops after a relay's restart. The first guess was the cost of 16 that a new adjacency has for about 0.1 s, but a gateway at five hops took it in none of 12 runs. The cause was [a low first measurement](restart-drops-fixed-prefix.md). The tests of `test_gateway_choice.py`, whose near gateway announces first, use the defaults again. The others keep equal costs.
