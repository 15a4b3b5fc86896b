# Traffic stays on a marginal link inside a group

**Open.** A model tester of the core found it with real daemons, and version 0.2.0 has it too.

**Symptom.** A link between two members of a level-1 group began to lose 55% in each direction. The only clean path led through another group. After 124 s, 1,392 of 4,830 pairs still crossed the link, and `ping` lost 76 to 81%.
Traffic left the same kind of link between two groups within about 5 s.

**Cause.** Routes to the children of a group exist only inside it. They leave it only as exports, which start when a member reaches no quorum over links that are not suspect.
A marginal link is not suspect. It also carries an anchor route, so it stays active, and the group never splits.

**Attempt.** Routes over a marginal link got the flag of a suspect one. In 30 simulated rings, no kernel route then used the link, against 16 rings before.
The change was not kept, because identities next to marginal links then stayed for good: in 22 of 200 simulated meshes, and in 2 of 60 `radio` campaign seeds. We did not trace why.
The flag also starts elections, and would make the exports of every group with a marginal link permanent. A fix probably needs a separate flag that only prefix ownership and the kernel table read.

**Test.** `tests/mesh/test_marginal_link_in_group.py` is expected to fail.
