# Marginal links

**Problem.** With 30 additional links of 60-85% loss, Freifunk Leipzig (210 nodes, radio profile) did not settle in 6 of 8 cold starts.
Without them it took 4 to 10 s. Figures are simulated unless they say otherwise.

## Redundant links

| Option | Cold start |
|---|---|
| Waves skip degraded links outside the anchor tree, and join targets rank them last | 58 s, 60 s, and 4 of 6 not settled after 60 s |
| **Standby: the groups treat an unneeded marginal link as absent** | Median 6.2 s, worst 11.5 s; without the links 5.5 and 13.1 s (12 seeds) |

The first option mends one wait. A reading of the code found more that cover every peer: route queries, readiness, the probes and the
drain of a retirement, the census, and joins that follow a summary which is seconds old. The anchor tree also used marginal links,
since a connectivity identity cost more. Each would have needed its own exception, and skipped waves a rule for repeating them.
Standby needs none: the protocol already survives the loss and the arrival of any link at any time.

The price is a slower failover onto such a link, which first has to exchange its routes.

A probe burst for new adjacencies was planned and proved unnecessary. The retries of the first message reveal four losses within
about 0.2 s, and a burst would have cost every new bridge 23 ms.

The founder election waited 3 s beside an interface without a neighbor. It now waits only beside one on which nobody was heard.

The checker called an identity redundant if its group was connected without it over any link. Retiring that identity would put a
marginal link inside the group, so links that lose 30% or more no longer count for this one verdict.

## The only path

Leipzig with six marginal links that lead to 11 further nodes, 6 seeds:

| Variant | Cold start |
|---|---|
| Before | 35 s to never |
| Standby alone | 27 s to never |
| **Also repeated acknowledgments and segments, and an assumed 2 Mbit/s** | 12 to 15 s |

At 80% loss one probe in 25 was answered, and only an answer started the retransmission of a large segment. No train got through either,
so the pacer stayed at 3.2 kB/s, of which a fifth arrived.

Not waiting for the nodes behind such a link was rejected on paper: a move would then drop a prefix that they still use. Instead the link
stays on standby until both networks have stopped growing, so a cold start does not wait for it, and a later wave waits about 0.1 s.

The radio campaign found identities that never retired: each had only a marginal link into its group, could not drain because that link
cost more than the drain penalty, and kept the link active for its own anchor route. An identity without another peer now needs no link.

Once a clean start took 2 s, the election was the remaining difference. A node that had counted a marginal neighbor ranked as an inner node, became a leaf
on standby, and no longer recognized its own winning rank: 5.9 s instead of 2.6 s. About one start in ten still waits 1 to 2 s beside a link on which no hello has arrived.

A link on standby took 480 B/s per direction, since an exchange needs about 20 packets. Probing it every 26 s lowered the mean idle traffic
of 210 nodes with 30 such links from 91 to 55 B/s, against 49 B/s without them.

In a crowd, a new marginal link attracted routes for 0.1 s, and their withdrawal looped (1 of 24 seeds); joins through one took 1.7 s. A high cost after two
losses, and repeated acknowledgments on a doubtful link, helped with neither. Ranking a new link last until six packets have arrived removed both.
The join p99 is 0.25 s without a division and 0.8 s with one; 14 of 24 runs with marginal links were above 0.7 s, and 8 of 24 without.
