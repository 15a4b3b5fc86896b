# Link cost up to 1 Gbit/s

**Problem.** [The first cost](link-cost.md) treated all rates above 8 Mbit/s as equal. A direct link of 10 Mbit/s beat two hops of 300, and paths took up to twice the airtime of the best ones.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Representation | The old unit, rounded up, and the excess in 1/128 as a new field. Every hop costs at least 1 for version 0.3.0 and for the thresholds that signal states | A new unit breaks `interface-cost`. Rounding down gives paths the cost 0, which means "local" |
| Very fast links | 0.25 for each hop, and `ventod` takes no measured rate above 150 Mbit/s. The simulated results below have no such limit | The 0.25 alone, which was a wrong guess: equal veth links measured 73 to 1,000 Mbit/s on a busy host, and three hops beat two in 6 of 9 runs |
| Loss | It adds in the old unit, so a lossy link costs what it did | Multiplying the airtime: 1 Gbit/s with 30% loss beat a clean 8 Mbit/s. Doing so only for multicast failed `RisesAndReturnsWhenABusyLinkDegrades` |
| Noise | A filter that follows the median, and jumps after 10 s of samples that are all off by a factor of 2 | The maximum, since a stalled relay compresses a short train. The filter without the jump took over 140 s from 47 to 1 Mbit/s on mac80211 |
| Load | A result lowers the rate only on a mostly idle link | Trusting trains: a fair queue gives one the share of a single flow. So a full link that becomes slower keeps its cost until it has a pause, or is below 8 Mbit/s |
| Locality | A change of under 1/16 on the same path is not advertised. Its gain was not measured by itself | |

## Results

**Simulated** cold starts, with measured rates of 5 to 500 Mbit/s. Each cell is `airtime_stretch_mean`; `gateway_airtime_stretch_mean`.

| 1,000 nodes, random rates; this change alone | Seed 1 | Seed 2 | Cold start, s |
|---|---|---|---|
| Before | 1.77; 1.85 | 1.99; 2.18 | 2.2, 2.4 |
| Measured rates | 1.25; 1.22 | 1.30; 1.20 | 2.8, 2.7 |
| Reported rates with an error of 30% | 1.26; 1.26 | 1.30; 1.22 | 3.1, 3.1 |

| 500 nodes, seeds 21 to 23; with the planned cold start | Before | After |
|---|---|---|
| Random rates | 1.70 to 1.95; 1.75 to 2.52 | 1.04 to 1.12; 1.01 to 1.19 |
| Fast backbone | 1.18 to 1.26; 1.15 to 1.42 | 1.01 to 1.02; 1.01 |

6,000 nodes were not run. Four peak merges of 300 and 150 nodes were reachable after 0.19 to 0.23 s before and 0.17 to 0.30 s after, and settled after 0.9 to 1.2 s and 0.9 to 1.1 s.
With real daemons, TCP got 272 Mbit/s in both directions over two hops of 300 Mbit/s beside a direct link of 10, in two runs.

**Cost.** Every link now changes its cost once, at its first measurement, which lengthened the cold starts above. Tests that counted hops need a fixed cost.

## A slow bridge

It cost 16 until it was measured, 7 s after a merge of 3,700 real daemons. Homes chose gateways across it, and the rise to 500 made both networks try their stale paths.
An unmeasured link with a round trip of 40 ms now starts at 500. A long, fast link therefore begins too expensive, and a fall is cheap.

## Next

- Groups form before most links are measured. A join could wait for the first rate, as it does for the proof of a link, and that would also save the second cost change.
- Flows are not spread over parallel links of a similar rate.
