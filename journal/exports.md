# Exporting the children of a split group

## Problem

A split group got its traffic back only through a detour or by renumbering. When a hub of the 938-node NYC graph lost its carriers,
flows that kept a physical path were out for up to 2.6 s, although every node knew of the failure within milliseconds.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who originates an export | Every member that reaches the child; only the child's holders | The holders. An export is then an ordinary path-vector route, and its path ends at the child. With every member as an origin, two members can each take the other's export for the lost child. The price is one trip from the child to the border. Only this option was built |
| How a member knows the quorum | The voters' `has_quorum` flag; a local count | Both must agree. The coordinator's route lists 3 bytes of each voter, because invited and dismissed nodes also have voter routes |
| The cost of a part that does not own the prefix | The failed cost; a lower one | A lower one. Split detection and placement read the failed cost, and a suspicion must not reach them |
| The scope | Always global; the parent; above the highest group that is not owned | The last. The parent alone fails the exhaustive test, and the global scope would flood every split through the mesh |
| The wire | A new kind among the routes; an own field | An own field. 0.1.0 would pass an unknown kind on without installing it, which loops |

I expected a counterexample to "the scope in which the group would be announced, or a higher one in which it is heard", and made the rule
stricter. The exhaustive test found none: the heard exports raise the scope too, one exchange later. The stricter rule stayed.

The test first had no connectivity identities, and so missed a real gap. A part with a group's quorum but none of its holders exports
nothing, so the other parts did not raise their scope, and that part dropped their packets for 1.8 s. An identity beneath a split now
originates at the fallback cost, and the model has one.

## Each step's gain

Simulated: the NYC graph with radio links, four hubs that fail in turn for 6 s, 100 flows of 20 packets/s, two seeds.
An outage is the packets lost by one flow in one fault, in steps of 0.05 s: median / worst. Cells list both seeds.

| Build | Carrier loss | Power loss | Undelivered, power loss | Locator changes, carrier loss | Control packets per node, carrier loss |
|---|---|---|--:|--:|--:|
| 38dc10c | 0.7 / 1.15, 0.15 / 2.6 | 2.8 / 6.0, 2.95 / 6.0 | not reported | 636, 751 | 2,356, 2,257 |
| Exports (d6b0e1d) | 0.05 / 0.2, 0.15 / 0.2 | 2.05 / 5.05, 2.1 / 6.0 | 4,442, 3,291 | 586, 636 | 4,634, 4,235 |
| Suspicion, and [ended originations](forwarding-loops.md) | 0.05 / 0.1, 0.05 / 0.05 | 0.15 / 0.2, 0.15 / 0.25 | 272, 221 | 520, 561 | 3,469, 3,759 |
| The hold, no detours, and the other loop fixes (288d182) | 0.05 / 0.05, 0.05 / 0.05 | 0.15 / 0.25, 0.15 / 0.25 | 270, 212 | 1, 0 | 1,960, 1,918 |

Exports alone end the outage after a carrier loss, but double the control traffic, and gain little after a power loss, where detection
takes the time. One of their two power-loss runs violated a promise and had a loop of 5 s. The hold gains no outage, but removes the renumbering and
its traffic. The last row also has the link costs of that commit, which shorten the cold start and save about 200 of its packets.

## The end of an export

A withdrawal spreads from the origin. A node that removes the export forwards by the group's prefix, possibly to a neighbor that still
forwards to it. With about 120 false suspicions per run on 120 nodes:

| Removal | Failed walks per run | Longest loop after a hub returns (NYC) |
|---|--:|--:|
| At once | 3 to 18, each for one link delay | not measured |
| After 800 ms less 25 ms per hop, if the export was 0.5 s old | 0.2 | 0.69 s |
| After 96 ms less 8 ms per hop | 0.7 | under 0.09 s |

The long delay was landed first, and was wrong: it froze whatever transient state the last update had left. Such states came from
exports that moved to a lower scope just before they ended, so an export now keeps its scope.
[Acknowledgments](false-suspicion.md#the-invariant-behind-the-loops) have since replaced the delay.

## Many exports at once

With 3,700 real daemons, 170 false suspicions within a second caused 1.2 million writes of exported routes and loops of 4 s. Steady
false suspicions did not reproduce that in the simulator, which has no CPU time. A burst came close: 350 densely linked nodes on links of
at most 4 Mbit/s, of which 40% lose their carrier for 0.3 s, twice. One seed; each row adds to the previous.

| Change | Route writes | Longest loop | Undelivered packets |
|---|--:|--:|--:|
| None | 529,102 | 2.2 s | 85 |
| An export changes its next hop only for half the cost | 382,285 | 0.70 s | 46 |
| A scope remembers 4,096 ended originations instead of 256 | 379,595 | 0.63 s | 46 |
| Repeated losses lengthen the overlap | 371,807 | 0.93 s | 40 |
| The same on a later commit, where the overlap grows once per export | 403,930 | 2.0 s | 53 |
| Ended originations are sent also if no route fits into their message | 402,441 | 1.0 s | 52 |

Only the first change is a clear gain. The last fixes a bug that a unit test found: a full message discarded them. None of this has
been run with the 3,700 daemons.

## What remains

- Under such a burst, loops still last about a second.
- In a group that is already split, a healthy fallback route beats a falsely suspected route to the owner. This is reasoned, not measured.
- Exports are also sent over a suspect link. After a false suspicion they are the only routes to a third part.
