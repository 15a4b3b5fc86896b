# A first lookup took over 12 s across slow, lossy links while many networks merged

**Found by** the simulated `move-restarts` campaign, seed 91000421.

**Symptom.** 27 nodes start within 2 s on a chain, two of them restart repeatedly, and their networks merge in several steps. A lookup across 10 hops has no answer 12 s after the last restart,
although the owner's locator is reachable. Two of the hops have 256 kbit/s and 10% loss. This happens with 4 of 40 simulated seeds, with none if those two links have no loss or no rate limit,
and with 1 if the requester looks up one address instead of two. At a later commit, 7 of 160 seeds failed.

**Cause.** A link with a backlog promotes four searches per second, and one attempt has about six copies. The requester sent those for its neighbors first, so they took the promotions,
and the copy for the other networks waited or was dropped. Each node that passed an attempt on also sent it to the same exporter, and up to ten identical copies crossed the first slow link.

**Fix.** The copy for other networks leaves first. A link with a backlog drops a search that it has just taken for the same receiver. The rate of promotions is unchanged.

**Result.** In the first 32 s of the scenario, 31 of 300 simulated seeds failed before, and none of 700 afterwards.

**Failed attempt.** Promoting only the attempts that pass the retry filter left 2 failures in 300 seeds.

**Tests.** `test_lookup_crosses_lossy_links_during_merges`, `RelayTest.DuplicateSearchesTakeNoPromotionFromOthers`, `NetworkSearchTest.SearchOfOtherNetworksPrecedesThatOfANeighbor`.
