# A split outlasted 60 s while daemons kept pausing

The simulated `move-timeouts` campaign found two forms.

## Links are cut, and members of the smaller part stall: fixed

In seed 5311412, some members ran for 3 ms in every 8 s, which keeps their adjacencies. The repair founded a network after 14 s. Its Announce wave timed out,
the move was abandoned and began again, and the Switch wave then took another 15 s. The old locators went after 63.6 s.

A network of its own is the last resort of a repair, so abandoning it gains nothing. After the step timeout, or 50 s after the fault, the holder switches.
The stalled members get the new prefix with the view. The Switch step and the drain also end by the age of the fault.
`MoverTest.ARepairEndsWithinItsLimitAlthoughAMemberAnswersNoWave` shows it.

## No link is cut, and two daemons on a path never run together: open

In `tests/campaign/open/alternating-pauses.json`, two daemons each run for 2.9 s in every 14.7 s. The checker takes a paused daemon for absent, and so sees one split
from the first pause on. Every link and kernel works throughout.

We built the design of [failure-triage.md](failure-triage.md) in a stronger form. After repeated failures, a holder asked its parent's quorum for a renewal,
and founded a network if no answer had come 43 s after the fault. 11 of 12 seeds still failed, and we removed it. The trace shows why:

- The two nodes behind both daemons first fail 33 s after the split, for 0.3 s, and again after 47 s, for 1.3 s. Their own group has its quorum in between.
- The group that would have to move is coordinated by one of the pausing daemons, which sees no failure at all.
- Messages wait in the sockets of paused daemons, so even a renewal got through, after 19 s.

Two more attempts ran with flows of 20 packets a second between the ends of the chain. All figures are simulated.

| Build | Seeds with a split over 60 s | Renumbered nodes of 12 | Lost packets of a flow |
|---|--:|--:|--:|
| Unchanged | 12 of 12 | 0 | 0 |
| A failure lasts until the quorum is reachable over links that are not suspect | 6 of 6 | 0 | Not measured |
| After two stalls of 9 s in a row, a daemon advertises the cost of a failed part and admits no joins | 3 of 6 | 5 to 12 | 150 to 233 |
| The same, and the members behind it take the fault for 35 s old | 0 of 12 | 4 to 12 | 147 to 422 |

The second row had no effect, because the link to a stalled daemon whose kernel answers never became suspect. The last meets the limit, and we removed it:
flows that had lost nothing lost 7 to 21 s of packets. A single daemon that paused in this way also renumbered 4 to 12 nodes instead of none.

**No design meets both promises.** Let eight daemons on a chain each pause for 9 s in every 11 s, each running 2 s after the previous one, counted from the larger part.
No adjacency ends, every kernel forwards, and in the simulator a flow between the ends loses no packet. A message from the far end waits 9 s at each pausing daemon after the first, over 60 s in all.
Within 60 s, no kernel of the larger part can thus get a route to a new locator of the far end. To meet the limit, that node would have to remove its old locator all the same,
and would be reachable at neither. We keep the traffic: the members of such a group are still physically connected, and it stays routable inside.

**Test.** In `tests/campaign/test_split_limits.py`, the repair is an expected failure, and `test_alternating_pauses_lose_no_traffic` guards the flows.

**Seed 5300402.** That scenario was shrunk from this `move-timeouts` seed, which later passed without a fix, and now fails again. A replay of it failed under 7 of 10 simulator seeds
with 0.3.0, and under 8 of 10 today. It is an open replay until the cause is gone.
