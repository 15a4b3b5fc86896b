# Overlaps that the uniqueness check missed

The model that reviewed the checker found it: of 796 planted overlaps, one was reported as `held`, and two histories without one as `violated`.

All errors need a stalled recorder. It then reads address changes after `groups` entries that the daemon logged later.

| Cause | Fix |
|---|---|
| A node's own release of a prefix was assumed to precede its next addition. That holds only if the release is an address change too | A release by a `groups` entry counts like that of another node |
| Only the last release of each claim was kept, so a node's own hid that of another | All within the uncertainty are kept |
| An addition was not checked if its node had the same claim through a later `groups` entry | It is checked from its own earliest time |
| A `groups` entry proved the time of a change, although its locator may have been removed before | A removal widens the times of the entries that it may precede |

`testbed/check/uniqueness_history_test.cpp` draws histories with known overlaps, and both of its tests fail without the fix. With 20,000 seeds, each in both orders of the record:

| Truth | Checker | `violated` | `inconclusive` | `held` |
|---|---|--:|--:|--:|
| Overlap | Before | 29,135 | 2,521 | **70** |
| Overlap | After | 29,109 | 2,617 | 0 |
| None | Before | **12** | 1,126 | 7,136 |
| None | After | 0 | 1,517 | 6,757 |

Both errors also occurred with the exact order of address changes. The cost is more `inconclusive` verdicts during stalls. Simulated runs have no stalls and are unaffected.
