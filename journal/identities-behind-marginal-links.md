# Redundant identities stayed next to marginal links

A model tester of the core found the second form in a simulated campaign (seed 77000000). A search for a small case found the first:
600 random meshes of two clusters with two or three marginal links between them, of which three kept an identity.

## All peers are behind marginal links: fixed

**Symptom.** An identity with two such peers stayed in `draining` for good.

**Cause.** It leaves once its route to the group leads through a neighbor. While draining it originated the group at a cost of 65,536, and a marginal link
costs 262,144, so its own origin always won. The link's cost was added only for an identity with one peer.

**Fix.** The cost of the cheapest peer's link is added, for any number of peers. No wire change.

**Test.** `MarginalLink.DoesNotKeepAnIdentityWhosePeersAreAllBehindOne` failed under 5 of its 12 seeds without the fix.

## The only bypass is a marginal link on standby: open

**Symptom.** A part of a group hangs on a marginal link through an identity, although one of its members has a marginal link of its own into the group.

**Cause.** A link on standby carries no routes, so no peer has a path that avoids the identity. The identity holds no slot, and the group stays connected.

**Failed attempt.** A node activated its marginal links while its anchor route cost at least a marginal link plus an identity. That took the test's scenario from 11 of 12
failing seeds to none. We removed it, because three identities on clean links can reach the same cost, and would then retire in favor of a link that loses most packets.

**Second attempt, undone.** If every active path to the coordinator crossed a marginal link, and the anchor route an identity, the node activated its marginal links for 20 s.
That took the test's scenario from 47 of 48 failing seeds to none of 96. A model tester then showed on real daemons that the identity can be the clean path between two other members:
it retired, and their traffic lost 96% on two marginal links, in 4 of 4 runs. A redundant identity is the lesser harm.

**Also open.** A *new* marginal link is active at first, so it retires such an identity in the same way (2 of 3 of that tester's runs). Retirement proves connectivity, not the quality of the remaining paths.
Two links on standby do the same when the clean link beside them loses its carrier (12 of 12 simulated runs).

**Tests.** `test_identity_retires_in_favor_of_a_standby_link` is expected to fail. So is `test_identity_on_the_only_clean_path_stays` with a new link: the identity retires in 4 of 12 simulated runs,
and in none without that link. With a link on standby that test passes; the second attempt retired the identity in 12 of 12.
