# Three valleys at the evening peak

6,000 nodes merge, admit a crowd, are partitioned, and lose the power of 570 routers and of whole machines, with the peak profile.

## Questions

1. Which promises do real daemons break in this scenario, and why? It has never run with routers' CPUs, sectors and gateways.
2. Do delay and jitter between machines, and the loss of a whole machine, add causes of their own?

One 32-core host cannot answer them. 300 daemons with the lab take about 6 cores, so 6,000 need 120 on average and twice that at the peaks:
32 machines of 8 cores. The simulator advances 0.35 s per second on 8 threads at this size, and its hosts never stall.

## Faults of the test bed

| Fault | Evidence | Change |
|---|---|---|
| The first bridge starts up, so the profile drew servers across it | 470 flow packets a second dropped at 256 kbit/s, before any event | Each valley has its own servers and gateways |
| With 1,000 hosts, a hub and its sectors counted as 30 hosts' share | 49 hosts without a node. A host without a tunnel prevents all clock correction | Such a hub counts as one share |

## Further questions for one idle 32-core machine

3. Does the repair below remove the one-node networks at full size? The shared machine simulates 6,000 nodes too slowly to reach the repair.
4. How do 1,000 real homes with LANs share two gateways (`bench/run-gateways`)? Their daemons queue on global kernel locks, which stalls all other work on a host.

## Questions for the second real run

5. With gateway shortcuts, overflow groups and the repair below, which violations remain, and does the mesh recover within 125 s?
6. Is the peak reference merge now clean on real daemons, and what has it gained? Old and new run alternately on 20 of the same machines, while the others simulate five seeds.

## Question for 270 machines

7. Do the lab and the clean phases (merges, crowd, partition) hold with about six daemons on each one-core machine? Nearly every link is then a tunnel, and beyond 256 machines the first packet
   to a peer can wait for seconds. That spoiled [the only run on 1,000](three-valleys.md#1000-machines). 270 is the smallest number that shows it.
