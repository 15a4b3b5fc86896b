# Loops after simultaneous restarts

**Fixed in part.** The fault campaign found it in `identities-retire-together.json`. All runs are **simulated**.

**Symptom.** Packets to a live locator loop for up to 3.9 s after all members of a group have restarted together.

**Cause.** A restarted daemon removes the inherited routes inside a prefix that leads to another group, since that group may have taken the prefix. Its neighbors still
forwarded to it by their own inherited routes. It took three kinds of route for such a group:

| Route | Why it is none | Test |
|---|---|---|
| A fallback route to a group of the node | The node is a member | `KernelTable.AFallbackRouteToAnOwnGroupEndsNoInheritedRouteInsideIt` |
| Any route to the group of its inherited locator, which it has not rejoined | That locator's lease reserves the prefix | `KernelTable.OnlyAWorkingRouteToAnotherGroupEndsTheInheritedRoutesInsideIt` |
| The last resort that another restarted member advertises | That member has only inherited routes too | The same |

The last two fixes lowered the runs with a loop of over 1 s from 19 of 40 to 5 of 60.

## Open

No member of such a group has its view, so each advertises the whole prefix as a last resort. A node selects the nearest of them, whose inherited routes may lead back to that node.
The loop ends with the inherited routes, after 4 s.

**Failed attempt.** A restarted daemon postponed each such last resort while an inherited route covered its prefix. Neighbors that had installed theirs then
disagreed with it more often: 24 of 60 runs had a loop.

`test_simultaneous_restarts_cause_no_lasting_loop` in `tests/campaign/test_split_limits.py` is expected to fail.
