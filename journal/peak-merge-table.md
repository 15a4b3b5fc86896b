# Where the time of the peak reference merge goes

## Questions

1. With 3,700 real daemons of version 0.3.0 under the peak profile, how far is the merge from its limit, which step takes the time, and is it CPU, airtime or waiting?
2. Does the simulator's CPU model give the same table, so that design work can rely on it?
3. On the same machines and seeds, what do the later changes gain?

One 32-core host cannot answer them: 300 daemons with the lab already take about 6 cores, and its route changes slow down with the number of namespaces.
The runs use 16 machines of 8 cores, about 230 daemons each. One run answers the first two questions, and three alternating pairs the third.
