# Link cost

**Problem.** The cost was 16 over the delivery ratio, plus delay. TCP therefore got 0.23 of 90 Mbit/s where a direct 256 kbit/s link competed with two
hops of 100 Mbit/s. A link with 30% loss cost 33 against the detour's 32, and multicast loss did not count.

Real daemons in a triangle of token bucket filters, on a host with a load of 50 on 32 cores:

| Direct link | Result |
|---|---|
| 256 kbit/s (5 runs), 2 Mbit/s (1 run) | TCP gets 93 to 95 Mbit/s in each 10 s, from the first |
| Degrades to 30% loss | Left after 9.6, 9.9, 10.1, 10.1 and 20.5 s |
| Degrades to 80% multicast loss | Left after 9.7 to 10.0 s (5 runs) |
| 100 Mbit/s, offered 150 Mbit/s of UDP for 60 s | The cost stays 16 |

## Decisions

**Rates above 8 Mbit/s are equal** (until [cost-up-to-a-gigabit.md](cost-up-to-a-gigabit.md)). A train of five packets then lasts 6 ms, which scheduling can still disturb, and every cost change reroutes
whole groups. A direct link of 4 Mbit/s ties with two fast hops. The price: a direct 10 Mbit/s link is preferred to two hops of 100.

**Measuring.** The pacer's estimate counted only the bytes beyond a shaper's burst, over the time of the whole train: 37% of the true rate. One full packet
over the longest gap is also a lower bound, and is almost exact. It needed no new field.

Measuring slow bridges 5 s after link-up failed two congestion tests: at 64 kbit/s and 98% load, one padded packet takes 21 s to drain. Such a link now
waits until it is idle. If it is filled before that, it counts as slow, so that traffic leaves it if it can and it becomes measurable.

**Load.** A full queue drops control packets too. Ignoring loss after four consecutive long round trips still changed the cost in 3 of 10 simulated
overloads, because the onset is most of a young link's history. Ignoring it after one long round trip changed it in none.

**Multicast.** Idle hellos are 12 s apart, which gives 2.5 samples in 30 s. A busy interface sends two a second. Probes carry the latest hello index,
so that a complete loss is seen too, and the receiver reports the loss, because it is the sender's cost that has to rise.
