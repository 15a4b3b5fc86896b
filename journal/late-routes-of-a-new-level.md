# A join behind a loaded link renumbered established routers

**Found by** a model tester of the core, on real daemons. 0.2.0 has it too.

**Symptom.** One router started beside the end of a 256 kbit/s bridge that TCP filled. Up to three of eight established routers moved into its network of one node, and back with other locators.

**Cause.** The newcomer founded a network and merged as a block, so the root added a level. Behind the bridge, the routes of that group came seconds after its ID.
A node with an unready ancestor has no network rank, so after 1.5 s any adjacent network counted as larger.

**Fix.** While an ancestor is not ready, the node count of the highest working group is a lower bound of the rank. It needs no timeout: an ancestor that fails is handled as before once it is ready,
and a node whose lease is about to end still founds a network.

**Test.** `LargerPart.KeepsItsLocatorsIfTheRoutesOfANewLevelAreLate`. A pause of the hub did not show the bug, because it also stalls the move. The tester's script renumbered routers in 7 of 10 meshes before the fix, and in 0 of 10 after it.

**Cost.** None known.
