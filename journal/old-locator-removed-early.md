# A move gave up the old locator before the new one was routed

Found by simulated audit schedules and campaign seeds, and by a cold start of 3,700 real daemons on a saturated host. The traces and the code showed
these ways in which a move took a timer or a partial result for the fact that the new locator is routed.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A member is cut off while its group moves, and returns (`old-locator-removed-after-resume.json`) | Its first view has only the new binding, so it switched and removed its old locator in one step | The drain waits for lost members, and their return repeats Notify and Switch. The member prefers the new locator only after that Switch | `CutOffMember.PrefersOnlyRoutedLocatorsAndDrainsTheOldOneWhenItReturns` (simulated) |
| Notify takes longer than the step timeout | The holder switched without the answers | It keeps a working address until they arrive | `MergingMoverTest.KeepsPreferringAWorkingLocatorUntilTheNewNetworkIsRouted` |
| Switch takes longer than the step timeout | The drain began | The wave is repeated, and the drain waits for it | `MergingMoverTest.KeepsTheOldLocatorWhileTheSwitchWaveIsUnanswered` |
| A link carries no control packets for over 1 s, as on a saturated host | The wave skipped that neighbor and reported success, although a whole network may be behind it | The result is provisional. The move goes on, and the drain waits for the final result | `WavesTest.ANotificationThatSkipsASilentNeighborIsProvisionalUntilItAnswers`, `MergingMoverTest.KeepsTheOldLocatorUntilTheFinalResultOfNotify` |
| A node has admitted 128 networks | It acknowledged Notify without a route | Its answer is provisional until it has one | `WavesTest.ANodeThatCannotAdmitTheNewNetworkAnswersProvisionally` |
| The old lease ends while Notify waits for restarting nodes (`move-restarts` 32000051) | The holder preferred the old locator until it expired, so no correspondent was told in time | It switches 2.5 s before | `MergingMoverTest.SwitchesEarlyEnoughToDrainALocatorWhoseLeaseEnds` |
| The same for a restarted node's inherited locator, while Notify waits for a paused node (`move-timeouts` 30100758) | The node got its new locator only when the inherited one had expired | The same | `MergingMoverTest.SwitchesEarlyEnoughToDrainAnInheritedLocatorWhoseLeaseEnds` |

`DrainGuard` holds all the conditions of a drain. The run on the saturated host was not repeated, so we do not know which of these it hit.

Campaign seed 388 then showed two more faults. During a long drain, a node can be a member of a failed old parent that never becomes ready, which blocked its own Announce wave.
And when that step timed out after the node's old lease had ended, abandoning the move removed its only locator. Waves do not wait for such a group, and such a node switches instead:
`MoverTest.AnnounceDoesNotWaitForAFailedGroupThatTheDestinationIsLeaving`, `MoverTest.ATimeoutDoesNotRemoveTheOnlyLocator`.

## Costs

- A group that has lost a member within 20 s of its move keeps two locators for up to 20 s. Its old slot could not be released without that member anyway.
- `WaveResult` has one more field. An older router takes a provisional result for a final one, as it always did, and ignores the second.
- While a link is silent, the holders that follow the first one into another network run their own Notify waves.

## Rejected

| Design | Reason |
|---|---|
| A returning member keeps the old binding by itself | The other members have removed the routes to it, and it would have to ignore a revocation, on which uniqueness depends |
| Waves wait for every silent link | In a large group some link is always silent, so no move would complete |

After a provisional result the holder prefers a locator that the nodes behind the silent link may not route yet. They still reach the old one.

## A member that missed the whole move

| | |
|---|---|
| Found by | The simulated campaign, `move-timeouts` seed 20100131 |
| Symptom | A flow lost 30 of 619 packets, because its sender had no route to the target's new network for 1 s |
| Cause | An isolated coordinator founded a network 2 s before its lease ended, and had nobody to notify. The other members got its view through a daemon that ran for 2 ms, and lost their old locators at once. No other node admitted the small network until it was published |
| Fix | A node with a neighbor, whose preferred locator changes its network without a drain, starts the notices of a late admission. They reach every node that routes the old network |
| Test | `MissedMoveTest` |
| Failed attempt | Publishing the network at once had no effect, because only an origin publishes, and the members originated it only 1 s later |
| Cost | One flood of notices for each such pair of networks, in place of the Notify wave. Packets are still lost while it spreads |

## Open

In `mixed` seed 32000128, a sender behind a paused node has founded a network of one node, which is announced only 2 s after the pause. The Switch wave has completed without that sender, so the drain ends
0.6 s before an update reaches it. `test_mover_stays_reachable_next_to_a_paused_daemon` replays it.

**Failed attempts.** The notices above do not help, because an isolated founder sends none. Publishing every network at once passes the replay, but changes the timing of the whole run, and gives up the delay that prevents the
[route storm](stall-recovery.md) of a mass start. We did not keep it.
