# No `renumbered` event after an expiry, and no name on a parallel link

**Found by** the model testers of the operator's tools and of request histories.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A daemon that was paused past its lease got another locator, and logged no `renumbered` | The event compared the installed locators of two consecutive polls, and the first had none | The node remembers its last preferred locator | `test_renumbering_is_logged_after_the_old_locator_has_expired` |
| `ventoctl neighbors` showed no name for a second link to one neighbor | The name took the older link, and arrived before the new adjacency | A new adjacency starts with the name of a parallel one | `ParallelLinks.EachHasTheNameOfTheNeighbor` (simulated) |
