# The documents gave two values for four limits

**Found by** a model that listed the documents' promises.

**Detection of a silent failure: 12 s, or up to 22 s and 40 s.** The failure timeout grows with loss, queues and the neighbor count, and nothing capped it. If nothing at all has
arrived from a neighbor for 8 s, the retries are 100 ms apart, and the adjacency ends at 11.5 s. Beacons are at most 6.8 s apart instead of 10 s, which costs up to 47% more of them on a segment
of over 35 nodes. `DetectionLimitTest` covers an idle segment of 40, an idle link with 30% loss and a queue of 2 s. Four cases cannot meet 12 s:

- With 70% loss each way, 40 exchanges in a row fail by chance once in 40 times. Ending the adjacency then would break a link that works.
- A link on standby has such loss, and would need those probes all the time. It carries no routes.
- On a segment of 40 nodes, 20 probes from each within 3 s take 190 kbit/s, which breaks the 20% budget of a slow segment.
- A queue that other hosts fill delivers nothing to this one, exactly like a cut. The measured round trip is then the only evidence.

**Control traffic: 20% of `interface-rate`, or more on slow links.** The bound cannot hold for every rate. At 10 kbit/s one full packet exceeds it, and on a segment the
liveness probes grow with the neighbor count while the rate does not. The manual page and the sample configuration name that exception, as docs/links.md did.

**Repair of the nftables tables: 2 s or 3 s.** The check was due after 1 s, but waited for a wakeup, which could take another 2 s. The daemon wakes every second, so 2 s holds
(`test_deleted_table_is_restored_within_two_seconds`).

**Probes on a busy link: 250 ms or 100 ms.** The daemon uses 100 ms from 800 kbit/s. The table in docs/protocol.md was incomplete.
