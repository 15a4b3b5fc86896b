# One lost datagram gives a flow to a clone (partly open)

**Found by** the **simulated** seeds 30202229 and 30202249.

**Symptom.** A flow to a stable address lost 11 packets, which went to a clone until that yielded.

**Cause.** The known incarnation gets one and a half round trips to answer before a later one replaces it, which allows no retry. In the seed, the original had answered
the lookup that the clone's start caused. The clone's move caused a second one, whose answer was lost.

**Fix.** An incarnation that has answered a query sent after the other one started has not rebooted into it. It gets 3 s.

**Cost.** If such an original fails before the clone has yielded, the clone gets the flow up to 3 s later.

**Regression.** In the **simulated** `move-timeouts` seed 50100280, the known incarnation was itself a clone and yielded. It then answered no query, but kept its 3 s,
which extended an outage beyond 12 s. The record that a node sends when it yields now ends that time. If that datagram is lost, the wait remains.

**Open.** If the first answer after the clone's start is lost, the sender has the same evidence as after a reboot. With 15% loss in each direction, 9 of 200 **simulated** runs
lose packets to the clone, 47 on average, and 11 runs did before the fix. Each retry would add 250 ms or more to the recovery after a reboot, which takes 0.76 s against a target of 1 s.
The absence of ICMPv6 errors does not tell the cases apart, since a quick reboot causes none either.

The replay of seed 30202229 fails again since the routing redesign, and is an open replay. It loses 4 packets to a stable address 0.3 s after a new clone has yielded, behind a link with 10% loss.
That is probably the open case; the lost datagrams were not traced. Under 16 other simulator seeds it fails once, and never with 0.3.0.

**Tests.** `ProvenCloneTest` and `SuccessionTest.DelayedAnswerDoesNotMakeASuccessorAClone`.
`test_clone_takes_no_flow_from_an_original_behind_a_lossy_link` is expected to fail.
