# Traffic stays on a marginal link inside a group

**Open.** A model tester of the core found it with real daemons, and version 0.2.0 has it too.

**Symptom.** A link between two members of a level-1 group began to lose 55% in each direction. The only clean path led through another group. After 124 s, 1,392 of 4,830 pairs still crossed the link, and `ping` lost 76 to 81%.
Traffic left the same kind of link between two groups within about 5 s.

**Cause.** Routes to the children of a group exist only inside it. They leave it only as exports, which start when a member reaches no quorum over links that are not suspect.
A marginal link is not suspect. It also carries an anchor route, so it stays active, and the group never splits.

**First attempt.** Routes over a marginal link got the flag of a suspect one. In 30 simulated rings, no kernel route then used the link, against 16 rings before.
The change was not kept, because identities next to marginal links then stayed for good: in 22 of 200 simulated meshes, and in 2 of 60 `radio` campaign seeds.
With the flag only on routes to children, voters and exports, they still stayed in 24 of 200. The probable cause is that a suspect route loses to every other, so no penalty of a draining identity moves its traffic.
The flag also starts elections, and would make the exports of every group with a marginal link permanent.

**Second attempt.** Route selection and the wire stayed unchanged. Prefix ownership, export admission and the kernel table treated a route as a last resort if its cost included a marginal link.
That passed the test, and with real daemons no pair crossed the link in 2 of 2 rings. No identity stayed, and none of 300 `radio` seeds failed. It was not kept, because it loops:

| Simulated runs that violate a promise | Without the change | With it |
|---|--:|--:|
| 150 rings with chords and one to three links that become marginal | 0 | 0 |
| The same, but half of the nodes lack the change | | 1 |
| The same, and those nodes exchange no usage reports, like 0.2.0 | 0 | 19, of which 13 loop for over 2 minutes |
| 800 pairs of clusters that only marginal links connect, with one fault | 3 | 10, mostly by loops of under 30 ms during a move |

Nodes with and without the change rank the same routes differently. In the loop that we examined, one neighbor forwarded by an export and the other by its route to the child.
Seven real rings with about half of the routers on 0.2.0 had no loop, which is too few to contradict that rate.
A fix needs a ranking that both versions share, and must not start exports where the marginal link is the only path.

**Test.** `tests/mesh/test_marginal_link_in_group.py` is expected to fail.
