# A node lost the datagrams of its own replica

**Found by** the project's test `test_clone_returns_the_correspondents_that_it_took_during_a_partition`, which failed in 3 of 64 runs.

**Symptom.** A node that started with a stored key got no list of its former correspondents, and no hint of a clone.
After a reboot, their flows then wait for the slower searches of the senders.

**Cause.** Packet captures of 64 further runs showed 4 failures. In each, rendezvous hashing had made the new node a replica of its own record,
and the other replica was the cut-off original. A replica sends the list to the owner's locator, here its own. Such a datagram arrives on `lo`,
and the ingress filter accepted the directory port only on mesh interfaces. The simulator has no such filter, so it never showed the loss.

**Fix.** The filter accepts the directory port on `lo`. That gives a local program nothing new: it can already reach that port on every other node.

**Test.** `test_directory_receives_the_datagrams_that_a_node_sends_to_itself`. The test that found the bug is unchanged.
