# A neighbor never learned a name

**Found by** a model's review of the code.

**Symptom.** A neighbor had no name or the former one, and the two did not notice at once that they shared a name.

**Cause.** `NeighborName` is sent once, since the channel is reliable. But the relay drops a message in front of a backlog of 3 s, and one for a parallel link may be queued on a link that then fails.

**Fix.** The message waits until the backlog is gone, and is sent again when a parallel adjacency ends.

**Test.** `NameService.NameForANeighborWaitsForABacklog`. The second case has none.
