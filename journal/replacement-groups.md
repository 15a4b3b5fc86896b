# A failed valley stays in its network

All figures are simulated unless they say otherwise, and each is one run. "Before" is `9dca5f85`. Times count from the power loss.

## Problem

In [three valleys](three-valleys-at-peak.md#the-power-loss), a valley lost its quorums at every level, and 1,240 connected nodes had to renumber. The trace of the second real run shows why they founded 320 networks:

| Time, s | Event | Cause |
|---|---|---|
| 14 to 26 | Nothing | The only working neighbor was across the bridge, and no node of a large network crosses a slow link in a repair. Everyone had a route to that neighbor's network, and so waited to be absorbed by it |
| 26 | 29 groups found a network each | That wait ended for all at once |
| 26 to 42 | They wait in Notify | Each network needs a route on 6,000 nodes, and a wave across both bridges |
| 34 | 289 nodes found a network each | Their wait ended before the first group had switched |
| 52 to 170 | 60 networks remain | Each merge needs another such wave, and the routers' admissions are used up |

The wait was thus for an absorption that a second rule forbade, and the way out had a cost for the whole mesh.

## Options

| Option | Verdict |
|---|---|
| Longer waits | Tried earlier. They only delayed the founders |
| The valley crosses the bridge node by node | Not built. The bridge would end up inside groups of level 1 and 2 |
| The border node founds one network, as it did for a small part | Not built for large parts. It needs a Notify through the mesh, which each mover repeats until one completes, and the valley renumbers twice |
| Every founder asks the lowest working ancestor for a slot | Not built. 29 groups would fill the root, so it needs an election |
| **The border node founds one group for each failed level, and the highest asks the neighbor's group** | Kept: `ReplacementGroups`. The slow link selects the founder, and the ordinary absorption does the rest. One Confirm crosses the bridge |

The link keeps the level that it had at the failure. Otherwise each slow link inside the valley would add a child to the root. The new groups reach only as high as the part's routes do,
so a small cut-off part gets a single level-1 group. That replaced its temporary network, with one timer and one size limit.

The wait for absorption now grows with the number of failed levels, because it has to cross all of them.

## Results

| Power loss in `three-valleys`, peak profile | Networks founded by connected nodes | All in one network, s | Violations |
|---|--:|--:|--:|
| 870 nodes, groups of 16, no flows, seed 1: before; after | 5; 1 | 34; 22 | 0; 0 |
| The same, seed 3 | 5; 1 | 36; 20 | 0; 0 |
| 1,100 nodes, default groups, with flows: exports sent last; this change alone | 37; 1 | 46; 26 | 1; 0 |

The root failed in all three, so another valley founded the one network. In two runs of 1,990 nodes a working group was adjacent over fast links, and the old code founded nothing either.

The absorption advances by one level-1 group in about 1.5 s: 0.5 to 1 s for the grant and the routes, and 0.5 s for Confirm.

## A mover enters a group that skipped Confirm

| Option | Verdict |
|---|---|
| Every such group runs Confirm in the background | Not built. A cold start would get one wave through a level-2 group for each planned group |
| Its coordinator runs Confirm at the first request of a routed holder | Not built. A successor would lose the demand, and groups are handed over soon after they fill |
| **The view says that Confirm was skipped, and the mover runs it** | Kept: `AncestorConfirmation`. It costs each such mover a wave through the parent, for 15 s after the group was placed |
