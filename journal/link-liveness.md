# Fast failure detection on a small idle budget

**Problem.** A silent cut of a busy link must show in 1.5 s, an idle link may cost about 50 B/s, and 30% loss must not cause a flap.
A probe is 90 bytes. All figures are simulated, over 1,000 seeds unless they say otherwise.

**Choice.** Probe every 250 ms only while the interface sends user traffic. On silence, send about 24 probes within the timeout.
All fail with probability 1e-7 at 30% loss, so a link is safe before its loss is known. Result: 1.20 s busy (worst 1.31 s),
4.4 s idle (worst 5.85 s), and no flap in 10,000 busy minutes at 30% loss.

| What failed | Cause | Fix and gain |
|---|---|---|
| Idle cost 55 B/s | The ends take turns to probe, so a probe acknowledged nothing new and its receiver probed too | A packet that acknowledges everything counts as progress: 38 B/s |
| One-way cuts took over 6 s in 5 of 10 seeds | The end that still heard probes started its timer an interval late | It probes once three of its acknowledgments go unheard |
| 4 kB over the lossy bridge: p99 551 ms, worst 707 ms | Serialization inflated the round-trip deviation | The timeout's margin is at most half a round trip: 425 ms and 541 ms |
| 2 of 500 seeds flapped behind overflowing 3 s queues at 64 kbit/s | The first retry waited a whole timeout, so few probes could return in time | First retry within 800 ms, then every 200 ms: none |
| 40 nodes on a slow segment flapped at start (one seed) | Every hello drew a challenge from every node, and probes filled the queue | Challenge and retry intervals grow with the neighbor count: no flap |

A wrong guess: the doubled idle cost looked like both ends probing simultaneously, but skewing their intervals left it at 55 B/s.

**Handshake.** A plain challenge after the hello needs 1.5 round trips before either end is up. A token in the hello makes it one.
All peers share that token, so it is valid only for a peer that has had no session since it was drawn.
