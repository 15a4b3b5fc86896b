# A former clone hid the other clones from its neighbor

**Found by** a model tester of the operator's tools.

**Symptom.** Two routers from one image still shared a stable address 130 s after a merge. In 2 of 18 joint boots of 14 such routers, two shared it for over 100 s.

**Cause.** The first attempt of a search went only to a neighbor whose node ID matches the target. A former clone keeps that ID until it restarts, and does not answer.
A periodic search for clones has no second attempt, so it never got further. The simulator's node IDs are not derived from the keys, so no campaign takes that shortcut.

**Fix.** A node's search for its own address goes to the replicas too. Any other lookup does so from its second attempt on, so a former clone delays those of its neighbors by one retry.

**Test.** `NetworkSearchTest.SearchForClonesContinuesBeyondANeighborWithTheSameNodeId`.
In a simulator modified to derive the node IDs, with 8 to 24 clones, a duplicate remained for 200 s in 13 of 300 **simulated** boots and 165 of 300 merges. With the fix, none did, and the last clone yielded within 7 s.

**Cost.** A node next to a clone or former clone sends the same searches as any other node.
