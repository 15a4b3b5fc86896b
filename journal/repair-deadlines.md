# Deadlines of a repair and of a restart

All figures are simulated. This amends [hold-and-baseline.md](hold-and-baseline.md).

## A hold must leave time for a split that the node never heard of

Four of 6,000 fresh `mixed` seeds broke the 60 s limit: 3451799, 3455481, 3455542 and 3460519. In each, an isolated node founded a network
about 48 s after its own link fell silent, and its part had split 12.6 to 20 s before that. A part with the quorum reports a split only
when it closes, after the detection (12 s) and its hold (10 s). Counting from the earliest known fault therefore did not mend 3455542.

| Option | Result |
|---|---|
| Publish the hold of a part with the quorum in its view | Not tried. It would keep the long hold, but needs a wire field, and cannot cover an undetected fault |
| An isolated node assumes a split 22 s before its links fell silent | Chosen. Its hold is 21 s instead of 43 s. Leaves now renumber when their hub is off for over about 25 s, instead of 47 s |

A neighbor that is paused while its kernel answers can delay the detection beyond 12 s, so 22 s is no strict bound. The limit now holds
for an unreported split of up to about 34 s, and held for 12 s before.

| Other failure | Cause | Change |
|---|---|---|
| `move-timeouts` 3465540: a leaf founded a network after 57 s | Its hub returned late, and the waits for an order or a reachable network counted from the end of the hold | They end 50 s after the fault |
| 3318: a route was lost without a fault | An isolated node notifies nobody of its new network, but its switch waited for its correspondents. A neighbor appeared meanwhile, and routed only the old locator | Its switch completes at once |

With the last change, `restart-attracts-transit.json` fails the strict check of stable addresses in 3 of 24 seeds (7, 10 and 22); 7 and 10 passed before.
We did not establish whether the change causes that loss or only shifts the timing. With all changes, 1,000 fresh `mixed` seeds pass the default checks.

## A node without a locator must not wait for a hold

A node that rebooted next to a held part had no locator until the hold ended. It now founds a network after 6 s if a neighbor lists
its former groups, which excludes a cold start. In a ring of 20 nodes with one link down, 9 of 20 such reboots had no locator after 7 s; now none.

We first applied this to nodes with an inherited locator too. One exchanged a working locator for a network that had no route 1 s later,
so these still wait 27 s. The campaign's strict checks hardly improved: 8 of 425 fixed seeds fail them, against 9 of 421 before.

## Left open

These scenarios failed the strict checks, which were optional then. The causes are read from traces. [stalled-joins.md](stalled-joins.md) has the later changes.

| Scenario | Cause | Design to try |
|---|---|---|
| `start-behind-stalled-join.json` | A whole region starts, so no neighbor lists the node's groups, and the joins wait for a paused node | Found after 6 s without progress of the request, instead of 27 s without a slot. A waiting reply would carry the queue position, so that a long queue on a slow link counts as progress |
| `stable-address-on-inherited-locator.json` | The directory runs only on a locator of this incarnation. With a new key, it is silent while the join waits | Sign and publish the inherited locator, in the groups that contain it |
| `stable-reply-to-unannounced-network.json` | A node that founded a network in isolation does not announce it, and its merge takes 11 s. Its queries arrive, but answers and updates have no route | Publish such a network once its merge has waited for 1 s |

`move-timeouts` seed 3465036 broke the 60 s limit at 34bb05d and passes now only because timings shifted. Several transit nodes are paused for 4 s of
every 5 s, out of phase. We infer that no adjacency ends, so that no hold starts, while the group is never connected. Counting the time for
which a neighbor's daemon is silent towards the hold would cover it. [failure-triage.md](failure-triage.md) continues this, and explains why its replay file did not fail.

The outages of stable addresses are continued in [stable-outages.md](stable-outages.md).
