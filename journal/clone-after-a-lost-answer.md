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

**A lost record of the yield.** In the replay of seed 30202229, the clone answered and yielded 44 ms later. Both its record of the original and the original's answer were lost, so the sender took the clone 260 ms after that.
The clone's queries under its new key had arrived meanwhile, and now end its succession. That removes the one wrong route from the otherwise equal run.

**A requester whose clone has the entry.** In the replay of seed 5223217, a node answered a clone and then the original, and told only the original of its move. It now also sends its record to the last 16 such requesters,
as an answer, whose lack of an acknowledgment cannot end the original's update.

**Tests.** `ProvenCloneTest` and `SuccessionTest.DelayedAnswerDoesNotMakeASuccessorAClone`.
`test_clone_takes_no_flow_from_an_original_behind_a_lossy_link` is expected to fail.
