# TCP stalls after an outage

The model that audited real daemons found it: TCP connections between stable addresses stalled for 19 to over 127 s while UDP worked.

## Cause

Three daemons show it. After an outage of 15 s and one lost segment, the retransmission timeout was 26 s, and nothing had arrived after 41 s.

Linux reverts one doubling of that timeout for each ICMPv6 "no route" error (RFC 6069; `tcp_v6_err`). The tunnel hid those errors. Without a local route,
the kernel drops the encapsulated packet silently, and a router's error is for the outer packet. So every outage looked like congestion.

Path MTU discovery was a suspect. The audit's links have an MTU of 1,500, which fits the tunnel, and no daemon in two audit runs logged a smaller one.
Those runs had no TCP finding, so no stall of the audit itself was traced.

## Fix

Once a second, `NoRouteNotifier` looks for correspondents whose locator has no route or has drawn an error. A packet socket on the tunnel device reads the
TCP segments to those, and each data segment that repeats after 0.7 s or more gets the error. A SYN gets none, because that would abort its connection.
In the same case the timeout stays at 0.8 s, and the data arrives 1.6 s after the outage.
After a partition of 70 s, the data arrives in 0.5 s instead of 38 s.

That alone left a stall of 37 s after a partition of 200 s. The correspondent expires after 120 s, and a failed lookup returned "address unreachable",
which reverts nothing. A TCP data segment therefore gets "no route" there too, which shortens that stall to 0.8 s.

Diverting the route to the daemon would need no packet socket, but traffic would stop if the daemon did.

The cost is up to 64 route queries a second on a node with correspondents, and about one retransmission a second for each stalled connection.

`test_connection_resumes_after_an_outage_and_one_lost_segment` and `test_connection_does_not_back_off_while_lookups_fail` in `tests/daemon/test_tcp_recovery.py` fail without the fix.

The first fix skipped the route to the default gateway, and the packets that the daemon fragments, which never pass the tunnel device. Both get the error too
(`test_connection_through_a_gateway_does_not_back_off`, `test_connection_does_not_back_off_on_a_path_with_the_minimum_mtu`).

IPv4 connections, and those that stay with a former gateway, still reached a timeout of 13 s in an outage of 15 s. The notifier now checks the locators of all sessions, and sends
"network unreachable" to the node's own lease, which connection tracking translates for a LAN host. It attributes a router's error to the outer destination: routers limit their errors, and
the session's probes had taken them all. While only a former gateway has no route, the retransmissions through the present one get the error too, for at most 50 s.
All four cases of `test_connections_of_a_home_do_not_back_off` fail without that.

## Open

TCP still backs off if the sender's daemon is stopped, or learns nothing of the outage, as when only the return path fails. A test in the same file is expected to fail for that.

The sender cannot tell that case from congestion at the time, and an error for every retransmission would disable TCP's backoff on a congested path.

## A silent cut

Once a silent link kept its adjacency for 9.5 s, and the withdrawn route stayed for 4 s more, the errors began only when the timeout had reached 13 s. After cuts of 15 to 38 s, TCP resumed 11.5 s after the link
in the mean of 18 connections, against 5.4 s with 0.3.0. The notifier now also asks the core, which knows that a route is suspect or withdrawn while the kernel still has it.
Several errors for one segment would revert several doublings, but come too late: the first segment that the notifier sees is not known to be a retransmission.
