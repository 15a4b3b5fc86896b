# What the inconclusive campaign seeds hide

About 6% of the seeds are inconclusive on `group_connectivity`. We traced 17 of them, and found no wrong decision of a daemon.

| Seeds | Sequence |
|--:|---|
| 12 | A region restarted at once and lost its groups. The nodes removed their inherited locators one after another, and the first to do so was between two others |
| 4 | A fault hit the path of a joining node before it installed its locator |
| 1 | An identity retired 0.14 s after its neighbor started, which had been down for 19 s. That neighbor rejoined under another locator |

No flow was out for over 3.9 s in these runs.

A second sample had 38 of the 395 inconclusive runs among 10,000 `mixed` seeds, all with the observation over 1 s after the fault. For those we compared only the events at that instant.
Each departure was the removal of a locator, and none a retirement. The longest outage of a flow was 4.3 s, and the longest repair 39 s.
