# Open failures of the fault campaign

**Found by** fresh **simulated** seeds. `test_open_replay_lacks_its_symptom` replays them as expected failures. These have no file of their own, and no fix has been tried:

| Seed | Kind | Symptom | Cause |
|---|---|---|---|
| 41700396 | `move-restarts` | The checker reports that a detour still connects a group after 60 s | A node crashed repeatedly, from 140 ms after the group was founded. Two identities that predate the first crash briefly took themselves for detours. The checker believes that event, and the group healed with its former members |
| 41800058 | `move-restarts`, `move-timeouts` | A node has no locator for 1.9 s | With a lease of 20 s, the node repaired a split by a move within its network, and the neighbor that it had moved to crashed. It lost both locators at one instant, presumably with the lease of their common ancestor. We did not trace why it founded no network before that |
| 50100139 | `radio` | The part of 5 nodes leaves, and a smaller one keeps the prefix | Twelve daemons restarted with old state files, and the hub of that part paused 3 s later. The leases of the part's inherited locators ended 1 s after that. We did not trace why they had not been renewed |
| 50100495 | `mixed`, `failed-removals` | A flow to a stable address loses one packet | The target resumed after 26 s, and finished a move into a group that was itself moving. It preferred that group's old locator until its removal 2 s later, so the sender learned the new one 31 ms too late. We did not trace why it did not switch earlier |
| 50101730 | `mixed` | A stable address is out for over 12 s | Two clones started together. By their shortest round trips, of over 90 ms, each estimated that it had started first, by 41 and 56 ms. The margin grows by 1 ms per sample, so one yielded only after 23 s. The senders used the other. Before a proven original got 3 s, a lost answer could give them the clone for a moment, which hid the delay from the checker |
| 50102290 | `mixed` | A part of 6 nodes keeps the prefix, and one of 7 leaves | Five nodes entered a new group 260 ms before the split. Its coordinator counted only 4 nodes as missing, presumably because a leaf with a paused daemon was in no baseline |
| 50105755 | `mixed` | A flow has no route for 106 ms | After a joint boot, a node reached another new network only by exports of its locators. They ended after 1 s, just before that network asked all nodes to admit it. We did not trace why the exports began |
| 50107127 | `mixed` | A flow to a stable address loses two packets | A link failed silently 1 ms after the target had switched. The sender's route to the old locator used that link for 268 ms, and it learned the new locator only afterwards. The route to the new locator was intact |
| 50107644 | `mixed` | A flow to a stable address loses packets for 1.2 s | The sender had founded a network while seven daemons were paused. When they resumed, the target had no route to that network for 2 s. Its old locator was removed meanwhile, and no update could reach the sender |

The seeds from 50100139 on belong to the README's known issue of random faults. Seed 50102290 also resembles that of a new group before a split.

## Not traced

The last run had 10,000 `mixed` seeds and 1,000 of each other kind, and no duplicate. These failed, 50200600 also as `move-timeouts`. All but 50200994 fail on `9e68dcf` too.

| Symptom | Seeds |
|---|---|
| A redundant identity stays | 50200048 (`radio`) |
| A flow loses packets in a migration window | 50200140 (`move-timeouts`), 50200432 (`move-timeouts`), 50200522 (`move-timeouts`), 50200672 (`move-timeouts`) |
| A flow is out for over 12 s | 50200283 (`move-timeouts`), 50200600 (`move-restarts`), 50200993 (`move-timeouts`), 50200994 (`radio`), 50203775 (`mixed`) |
| Only a detour connects a group after 60 s | 50200332 (`move-restarts`), 50200969 (`mixed`) |

## Without a replay

One run of `scenarios/old-locator-removed-after-resume.json` had a loop of 1.8 s, on a build that was never committed. While a daemon was paused, two neighbors kept stale routes for one export.
After 1 s, one of them returned to its previous next hop, which was the other. Later changes redrew the run, and no test shows it.

## Traced in other files

| Seed | File |
|---|---|
| 30107919, which later changes redrew; an aimed test shows its bug | [smaller-part-keeps-prefix.md](smaller-part-keeps-prefix.md) |
| 30108532 | [restarted-detour.md](restarted-detour.md) |
| 40100317 | [loss-expires-before-the-next-split.md](loss-expires-before-the-next-split.md) |
