# Freeing a slot that is in use

## Problem

0.1.0 gave one address to two nodes in two ways. Both need a daemon that restarts while its group moves, and so keeps an
inherited locator until its own Confirm wave ends. If that wave timed out, the node released the slot. If the group revoked a
grant meanwhile, the node confirmed the revocation. Both messages were derived from the bindings, which did not name the locator.

A fix in `Mover` would have left the second fault. Every slot request therefore passes `SlotRequestSender`, which asks
`HeldLocators` what the kernel may hold.

## Why the checks missed it

| Check | Gap | Change |
|---|---|---|
| Checker | It saw a duplicate only if the slot was reused in time, and positions are granted in rotation | `SlotMonitor` compares each commit, and the table of each new coordinator, with the recorded locators |
| Campaign | An aimed fault was one outage of one node | Kinds with overlapping pauses, repeated restarts and failed removals |
| Models | Release and removal were one step | They are separate steps, and a locator can be inherited |
| Real daemons | Two runs by chance hit nothing | `test_daemon_inherited_locators.py` drives the event order with paused members |

Reading the model kernels directly would race with `--threads`, and they drop the group IDs of inherited locators.

## Campaign

Simulated, with one half of the fix disabled at a time. With the fix, the six seeds that found a fault pass.

| Disabled | Faults | Seeds that find it |
|---|---|--:|
| Release | Pauses of 4 to 7 s | 0 of 300 |
| Release | Pauses of 4 to 14 s, also of non-voters only (chosen) | 3 of 600 |
| Confirmation | Series of restarts from any step on | 0 of 600 |
| Confirmation | 3 interrupted restarts, 0.2 to 3 s after a group's switch | 0 of 900 |
| Confirmation | Up to 12 of them, after 1 to 5 s (chosen) | 3 of 1,200 |

Short pauses were a wrong guess. A wave ends when the paused node resumes; only a pause that ends the adjacency fails it, so that
its repetition waits for the next paused node. A revocation needs every other member's confirmation, so pauses prevent the second
fault, which takes a slow link and a second kill within its round trip.

Failed removals first produced `group_connectivity` violations in about a tenth of the seeds. The checker counted a node as a member of
groups that it had left, because their locator was still installed. Such a locator now counts for uniqueness and for the monitor only.

## Real daemons

On 0.1.0 the first test ended with a duplicate in 3 of 3 runs and the second in 2 of 3. Both passed 3 of 3 runs with the fix.

## Found on the way

- **A reclaim that gets another position.** The extended lease model failed with two slots: the holder releases that position, a delayed
  copy of the reclaim takes the inherited slot under the same grant, and a duplicate of the release frees it. The holder now declines.
- **Differing lease settings.** A former root's slot and a revocation were sized by the local lease. They now use the longest known
  one, which the slot table carries to a successor that has no view.
- **Stalls that add up.** Each daemon trusted a lifetime that a stalled installation may have extended by 15 s. Subtracting that at
  adoption would cost every restart 15 s of lease, so it is subtracted only when the locator is written again.

## Review

A model that wrote none of the code read every change from 27637f6 to af97094 on a path that grants or frees a slot. It found no release,
withdrawal or confirmation that bypasses `SlotRequestSender`. Closing a group only stops its grants, renewals and release, so its slots expire.

The checker's exemption for a failed removal was too wide. It cleared the locator's group IDs, so the node's next address change also ended
those groups' claims to their prefixes. Duplicate locators were still found, and the monitor covered the slots, but one prefix in two groups passed.
The uniqueness check now keeps the last group IDs. With that, 150 seeds of `failed-removals` pass.
