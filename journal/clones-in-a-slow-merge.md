# Clones in two networks share their address for over 12 s after a link joins them (open)

**Found by** the **simulated** `move-timeouts` seed 77100026.

**Symptom.** A flow to a stable address went to a clone in the sender's network for 12.1 s after the link had come up.

**Cause.** A node searches for clones when it changes its network, which took 6.9 s across a round trip of 0.6 s. The first search that met the other node followed 2 s later.
Both nodes had started at the same instant, so they needed three further round trips to decide. The sender's lookups were not at fault: its route led to a node that did own the address.

**Attempt, not kept.** A node that booted in the last 5 min also searched whenever another network got a route. With a round trip of 1.4 s, the slowest of 12 runs fell from 12.8 to 10.7 s, and ten did not change.
That removes no step, helps no older clone, and adds searches to every joint boot. In three such boots of 150 nodes on 256 kbit/s links, the longest stable outage changed by -0.1, +1.7 and +2.2 s.

**Tests.** `test_clone_yields_within_12_s_of_a_link_to_the_network_of_the_original` and the replay in `test_open_replay_lacks_its_symptom` are expected to fail.

**Later.** The simulated `move-restarts` seed 32000051, first taken for an unanswered lookup, is the same case with an original that returns from a partition. Its merge took 9 s, and the clone yielded 5 s after that.
A node of a small network now searches whenever another network gets a route, but only after 30 s of uptime, which leaves joint boots alone. With the run unchanged up to that point, the outage fell from 15.3 to 9.7 s.
Searching only for the first further network did not help, because that was another fragment.
