# How a link proves its capacity

**Problem.** Without a configured rate, a channel must stay under 20% of 256 kbit/s, which is 3.2 kB/s after a 12 kB burst. A cold
start on fast links needs far more within a second, on a host whose CPU is saturated. Figures are simulated (`link_bench` and the
unit tests over 1,000 seeds) unless they say otherwise.

| Option | Result |
|---|---|
| Trust a short round trip | Rejected on paper: a token bucket filter at 256 kbit/s passes single packets at full speed |
| Sender times acknowledged bytes beyond a 4,096-byte burst (`e00d429`) | 200 kB in 17 ms on a quiet host. With process stalls of up to 100 ms, 50 kB offered over 2 s took 14.3 s (worst 16.5 s) |
| The same with kernel receive timestamps | 2.06 s (worst 3.8 s). A shorter retransmission timeout (`f06870c`) made the worst 14.9 s: the acknowledgment timed a probe behind the train |
| Also report the train's own delay and the real send time (`a1d492e`) | 2.06 s (worst 2.2 s). But with 50-150 ms between building and sending packets, as when routes are written first, no seed sped up: the delay inside the acknowledgment is stale too |
| **Receiver measures the spacing of back-to-back packets** | 2.07 s (worst 2.17 s) with stalls and send delays of up to 50 ms; every seed speeds up at 50-150 ms |

The fourth option seemed to work for most seeds, because a bug corrected send times twice. Three fixes were guessed and failed
before a trace of the samples showed negative round trips.

The receiver's measurement has a weakness that the sender's lacks: a relay that releases a queue in one batch inflates it. So the
duration counts as at least 1/16 of the round trip, and a standing queue divides the estimate by 8.

**Trials.** Sequential requests never form a train, so padding makes one. A full trial is 6.5 kB, too much for a slow bridge.
One padded packet goes first, and a link that really serializes at 256 kbit/s fails at that point.

**Repeated preemption.** With real daemons on a busy host, each send of a trial woke the receiver, the train looked slow, and a
link between hubs stayed at 25 kbit/s for 6 s. Retrying after 200 ms was rejected on paper: repeated trials would take most of a
shaped link's budget. The receiver now also reports its shortest gap beyond the shaper's burst. A stall of the sender can produce
one on a shaped link too, so it counts only for 2 Mbit/s, which one standing queue undoes.

**Trials on a lossy link.** A trial tripled the backoff when it started, and again if it was slow. Loss and reordering break most
trains, so a 2 Mbit/s link with 10% of each stayed at 25 kbit/s for a whole fault scenario. Route updates used all of that, waves waited
13 s behind them, and leases expired. Now only a slow result increases the backoff. At 20% loss, 92 of 100 seeds instead of 72 leave the
default rate within 75 s; over 1,000 seeds it is 865. A sixth padded packet gave about 10 points more, and was rejected because it adds
1.3 kB to every trial of a shaped link. Continuous route updates can still delay waves on a link that is really that slow.

**Broken trials.** With 20% loss on fast links, cold starts of 100 to 210 nodes still missed route convergence. The loss of a train's first
packet made the idle time before it a slow result, a lost report was never repeated, and the next trial waited 6 s. Seconds until a link under
10 kB/s of messages leaves the default rate, as median / p99 / worst of 1,000 seeds; the runs end at 75 s:

| Variant | 20% loss | 30% loss | 2 Mbit/s, 25 ms, 20% loss |
|---|--:|--:|--:|
| Before | 1.6 / 25 / 37 | 7.1 / 54 / 75 | 6.8 / 75 / 75 |
| A long gap after a loss restarts the train, reports are sent three times, retries from 250 ms with spare packets | 1.0 / 5.8 / 8.9 | 1.8 / 10 / 19 | 2.7 / 12 / 35 |
| Retries from three retransmission timeouts (chosen) | 0.4 / 4.1 / 7.7 | 0.6 / 7.0 / 11 | 1.8 / 13 / 31 |

A 256 kbit/s link that serializes its packets keeps its peak of 18%. Behind a shaper with a 4,096-byte burst and 5% loss, the 90th percentile
rose from 21 to 23%, and the worst run stayed at 26%.

**Acknowledgments.** When only one end had measured the link, the other's acknowledgments took all of its 3.2 kB/s. It then sent no message,
and therefore started no trial, for as long as the load lasted. They now take at most half the tokens of a low bucket.

**Per neighbor or per interface.** The default capacity was per neighbor at first. With 40 real daemons on one segment with
256 kbit/s ports, that collapsed: 130 MB and 507,000 retransmissions in 30 s. Dividing it by the neighbor count and sharing
one trial schedule gave 12 MB and 10,400 in 28 s, with no adjacency lost (one run each).

That ended the collapse, but did not make the segment settle: route updates alone used each neighbor's whole share. Further runs
of 42 to 60 s with real daemons, on a host under other load and while the upper layers were changing:

| Change | Result |
|---|---|
| Floor of 200 B/s per neighbor | 0 of 2 runs settled; 6 and 9 nodes had no locator |
| Reserve a packet of the small bucket for control messages | Starved routes, so it was reverted (1 run) |
| Floor of 400 B/s (kept) | 1 of 2 runs settled, at 20 s; the other left 2 nodes without a locator |
| An extra burst for control messages at the floor (kept) | Every node addressed, but 10 to 19 networks remained (3 runs) |
| A retransmission timeout that grows with the neighbor count (kept) | 7 and 209 retransmissions in the first second instead of 3,200 to 4,500; 12 and 15 networks remained (2 runs) |
