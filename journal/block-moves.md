# "Prefix P is now Q"

## Problem

Each member of a moving block sent its record to each correspondent, and the drain waited for all acknowledgments. In a simulated merge of 800 + 600 nodes, 916 of 999 records crossed no slow link.
One gateway sent about 350 of them, starting 0.7 s late because of their spacing. At full size the old locators went after 7 s.

## Options

| Option | Verdict |
|---|---|
| Flood the statement through both networks | Not built. A third party would cause routes, 0.3.0 would not pass it on, and nothing would acknowledge it before the drain |
| Translate at the member's own switch | Loses packets: a leaf gets its new locator only with the Switch wave |
| Translate a fixed time later | No time is safe behind a saturated link |
| Translate when the Switch wave has completed, and drain after a second wave (chosen) | Exact. It costs a view and a wave, which the 2 s of a merge's drain absorb |

A level 1 group that moves inside its network keeps the records. It has few pairs inside, and a joiner waits for its slot.

## Why only the owner still causes a route

- No message contains the statement. A node derives P and Q from its own two locators, whose group ID and inner positions are equal.
- It applies only to an entry whose locator the owner has proven, and keeps the inner positions. P and Q belong to the same group, which has one slot table, so both locators belong to the same holder.
- The flag in the view decides only when. A member that forges it can cause loss for the length of a move, as it can by dropping packets. It cannot choose a locator.
- A fresh answer of the owner overrides the translation, even with the same sequence number.
- A part of a split group shares P with the other part, so a repair never sets the flag.

A member that lacks the flag sends its record, and each receiver that had skipped it replies with its own. That one rule covers 0.3.0, a paused or restarted member, and a second move.

## Measurements

Simulated peak merge of 800 + 600 nodes, the commit against its parent. No packet to a stable address was lost in any run.

| Seeds 21, 22, 23 | Before | After |
|---|---|---|
| Last old locator removed, s | 3.40, 4.21, 5.20 | 3.43, 3.49, 3.39 |
| `main_settled_s` | 0.98, 1.07, 1.34 | 0.98, 1.08, 0.98 |

One simulated merge of 2,500 + 1,200 took 3.6 s. What remains is the least drain of a merge, 2 s plus the transit time.
Real merges of 5 + 8 daemons lost none of 10,800 pings each, with all upgraded and with 0.3.0 in five arrangements.

## Open

- A pair of a member and an outsider still costs a record, and can hold the drain.
- Each home renews its session after its own move and its gateway's, because an idle one has no directory entry to translate.

The directory's other targets are in [directory-targets.md](directory-targets.md).
