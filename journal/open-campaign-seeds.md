# Open failures of the fault campaign

**Found by** fresh **simulated** seeds. `test_open_replay_lacks_its_symptom` replays them as expected failures. These have no file of their own, and no fix has been tried:

| Seed | Kind | Symptom | Cause |
|---|---|---|---|
| 41700396 | `move-restarts` | The checker reports that a detour still connects a group after 60 s | A node crashed repeatedly, from 140 ms after the group was founded. Two identities that predate the first crash briefly took themselves for detours. The checker believes that event, and the group healed with its former members |
| 41800058 | `move-restarts`, `move-timeouts` | A node has no locator for 1.9 s | With a lease of 20 s, the node repaired a split by a move within its network, and the neighbor that it had moved to crashed. It lost both locators at one instant, presumably with the lease of their common ancestor. We did not trace why it founded no network before that |

## Without a replay

One run of `scenarios/old-locator-removed-after-resume.json` had a loop of 1.8 s, on a build that was never committed. While a daemon was paused, two neighbors kept stale routes for one export.
After 1 s, one of them returned to its previous next hop, which was the other. Later changes redrew the run, and no test shows it.

## Traced in other files

| Seed | File |
|---|---|
| 30107919, which later changes redrew; an aimed test shows its bug | [smaller-part-keeps-prefix.md](smaller-part-keeps-prefix.md) |
| 30108532 | [restarted-detour.md](restarted-detour.md) |
| 40100317 | [loss-expires-before-the-next-split.md](loss-expires-before-the-next-split.md) |
