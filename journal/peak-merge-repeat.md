# The peak reference merge on real daemons, repeated

[The first series](peak-merge-table.md) left two of three cold starts unsettled, and no merge held every promise.

## Questions

1. Does the cold start of 3,700 real daemons settle, now that a wave waits only for the routes that it confirms? The simulator never showed that delay.
2. Which violations remain in a merge of a settled mesh, and what causes each?
3. Where does the time go after the later changes to moves, links and gateways?
4. If the merges are clean: does `three-valleys` hold with 6,000 daemons, and with delay and jitter between the machines? It needs 32 machines for the same load.

One 32-core host cannot answer them: 300 daemons with the lab take about 6 cores. The runs use 20 machines of 8 cores, because 16 reached a load of 94%.
