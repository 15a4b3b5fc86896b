# Redundant identities stayed next to marginal links

A model tester of the core found the second form in a simulated campaign (seed 77000000). A search for a small case found the first:
600 random meshes of two clusters with two or three marginal links between them, of which three kept an identity.

## All peers are behind marginal links: fixed

**Symptom.** An identity with two such peers stayed in `draining` for good.

**Cause.** It leaves once its route to the group leads through a neighbor. While draining it originated the group at a cost of 65,536, and a marginal link
costs 262,144, so its own origin always won. The link's cost was added only for an identity with one peer.

**Fix.** The cost of the cheapest peer's link is added, for any number of peers. No wire change.

**Test.** `MarginalLink.DoesNotKeepAnIdentityWhosePeersAreAllBehindOne` failed under 5 of its 12 seeds without the fix.

## The only bypass is a marginal link on standby: fixed

**Symptom.** A part of a group hangs on a marginal link through an identity, although one of its members has a marginal link of its own into the group.

**Cause.** A link on standby carries no routes, so no peer has a path that avoids the identity. The identity holds no slot, and the group stays connected.

**Failed attempt.** A node activated its marginal links while its anchor route cost at least a marginal link plus an identity. That took the test's scenario from 11 of 12
failing seeds to none. We removed it, because three identities on clean links can reach the same cost, and would then retire in favor of a link that loses most packets.

**Fix.** The route to the coordinator as a voter has no identity penalty, so its cost shows whether every active path crosses a marginal link. If it does, and the anchor route has crossed an identity for 15 s,
the node activates its marginal links for 20 s. A link that bypasses the identity then carries the anchor route, and stays active. No wire change.

| Simulated runs that keep a redundant identity | Before | After |
|---|--:|--:|
| The test's scenario | 47 of 48 | 0 of 96 |
| Two random clusters with three to five marginal links | 7 of 1,200 | 0 of 1,200 |

**Cost.** If the identity is needed, the marginal links of the nodes behind it are active once for 20 s, and waves wait for them. Those waves cross a marginal link already.

**Test.** `tests/campaign/test_identity_limits.py`.
