# A stopped daemon behind a marginal link stalls its group

**Found by** the **simulated** regression seed `radio` 5223110.

**Symptom.** A hub started between over 100 networks of one node. One of them had no route to another for over 12 s.

**Cause.** A member of the network that absorbed them stopped its daemon. It had an active link with 62% loss, on which a suspicion needs
64 unanswered probes. The neighbor there had the kernel's report of the exit and a hint from the hub after 6.4 s, but suspected the link only
after 14 s. Until then the Confirm waves of new siblings waited, so no full group could divide. The networks that could not merge exceeded the admission limits.

**Fix.** Once a hint names a neighbor whose daemon has exited, the probe count is that of a link without loss. The seed's link is suspect after 6.9 s.

**Test.** `SuspicionTest.LossDoesNotDelayTheSuspicionOfAnExitedNeighborAfterAHint`.

**Failed attempt.** Ending the adjacency after two reports of the exit that are 4.5 s apart took 11.7 s, because the first report arrived only after 5.9 s.

**Cost.** If a hint names a neighbor during its restart, routes leave a lossy link to it as soon as they leave a link without loss.

**Left open.** Without a hint, or if no report of the exit arrives, waves still wait for up to 64 probes. The seed's merge ends only 1.3 s before its
limit. `test_many_networks_are_routed_while_their_hub_is_held` shows the outage of networks that wait for admission.
