# A default hop to a silent neighbor

Built, landed as `2c6b4276`, and reverted. Figures are **simulated**.

**Problem.** When a hub loses power, most flows return within 0.15 s, but some after 0.5 to 1.3 s. Their detours have been selected, and wait for permits.
Those requests end at a member whose default hop still leads to the hub, so that it cannot give a lower rank. That hop stays for 0.5 s, or until the group has another coordinator.

**Attempt.** A default hop over a late or suspect link changes at once, or becomes `unreachable`. I assumed that it carries only packets to unassigned addresses.
But in a long stall it also covers the longer routes that a member lacks, and the member then cannot get its permit back. The fault campaign has no such stalls, and passed.

The first column is a wheel of 17 nodes with groups of 4, in six seeds. The second has 580 nodes, of which 25 adjacent ones stall for up to 7 s, 95% of the time, for 33 s (`stalled_regions`).

| Rule | Longest outage, s | Violations in three seeds | In nine seeds |
|---|---|---|--:|
| **None (kept)** | 0.57 to 1.34 | 1, 2, 2 | 14 |
| Change at once, or drop | see below | 6, 13, 3 | |
| The same, but drop only for a blocked request | 0.11 to 0.14 | 6, 14, 3 | |
| Change at once, and never drop | 0.11 to 0.85 | 1, 2, 5 | |
| Only an owner changes or drops, and behind a suspect link only for a blocked request | 0.11 to 0.15 | 1, 2, 5 | 43 |

The second row was measured before two hints confirmed a failed hub: 0.32 to 0.36 s, against 0.56 to 1.57 s without the rule.

**Decision.** A false suspicion has to be harmless, which outweighs the tail of a real failure. The last row's violations are not traced, and neither are the first row's.

**Next.** Leave the selection alone. Let `PermitTable` give up a default hop only while a user is blocked and the node has an installed route to every child that the group's view counts.
Add stalled regions to the campaign first.
