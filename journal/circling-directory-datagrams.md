# Directory datagrams circled in a routing loop

**Found by** the [triage of churn storms](failure-triage.md). All runs here are simulated.

**Symptom.** Datagrams for a removed locator crossed the link of a transient loop 127 times each, and its queue dropped a user packet.

**Cause.** In four storms on Freifunk Leipzig, 53% of the forwarding of circling datagrams was of a node's queries for its own address. After a reboot, each replica
names the former locator, and the node sent up to eight probes there at once.

**Fix, in part.** Hints of one locator share a probe for 500 ms. Lookups and updates for a dead locator still circle for as long as its routes loop.

**Rejected.** A lower hop limit. A sender knows the path only up to the border of the destination's group, so any limit below 255 would cut off the far ends of long chains.

**Test.** `ResolverTest.HintsOfSeveralReplicasShareOneProbe`.
