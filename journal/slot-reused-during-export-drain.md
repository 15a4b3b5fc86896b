# A slot had a new holder while the export of its former holder was draining

[loop-free-routing.md](loop-free-routing.md) has replaced the mechanism and the tests that this entry describes.

| | |
|---|---|
| Found by | The simulated campaign, `mixed` seed 40109939 |
| Symptom | A flow to a node that had just joined lost 14 of 158 packets in a loop between two nodes |
| Cause | A node left a split group, withdrew the export of its locator and released the slot. The next holder had it 1.4 ms later. The drain of that export waited for two paused daemons, and meanwhile led the new holder's packets to the former one. That node had no route for the locator, and returned them |
| Fix | The origin of an exported locator drains it too, and drops its packets once the locator is removed. It releases no slot and confirms no revocation until its own exports have drained |
| Tests | `ExportedSlotTest`, `KernelTable.TheOriginOfADrainingLocatorDropsItsPacketsOnceTheLocatorIsRemoved` |
| Cost | After a split, a release or the retirement of an identity waits for one round trip through the scope of the export, or for 2 s if a daemon there does not answer |

The export of a whole group drains for at most 0.3 s at its origin, but for up to 2 s elsewhere. A group's slot can therefore still be reused before a paused daemon has acknowledged that withdrawal. No run has shown a loss from it.
