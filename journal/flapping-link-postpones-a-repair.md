# A flapping link postpones a split's repair

**Open.** Found by a model tester of the core, with real daemons.

The only link between 8 and 4 nodes of one group has no carrier for 3 s of every 3.3 s. After 100 s the smaller part has not renumbered,
although a flapping link must not postpone that. In the simulator, outages of 3 s or less never cause a repair, and outages of 4 to 5 s take 54 to 96 s.

## Cause

The hold adds the failures up, but `RepairTimer` does not: founding a network needs 3.7 s within one outage. Release 0.2.0 repairs within about 40 s,
because its flap damping lengthens the outages. In the simulator it then also renumbers the larger part, in every run with outages of 4 s or less.

## Failed attempts

Both are simulated, with three seeds for each of nine duty cycles unless they were stopped.

| Attempt | Result |
|---|---|
| Skip the founding delay once the fault is 50 s old | Nodes founded networks in a loop, and the runs were stopped |
| The same, at most once in about 4 s | Outages of 3 s were repaired after 55 to 98 s, and shorter ones still never completely. Nodes renumbered up to 52 times in two minutes, because each return of the link merged the parts again |

No renumbering can restore traffic across the only link, so these attempts cost addresses and gained nothing.
The rank delay and the repair's waves would have to outlast a return as well.

## Test

`test_flapping_link_does_not_postpone_a_repair[3]` is expected to fail.
