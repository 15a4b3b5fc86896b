# Simulator

The protocol's hard failures are races between moves, faults and leases. Debugging them needs an exact replay
and a small case. All figures here are from simulation; CPU times are from a shared 32-core host under load.

## Aimed faults that replay

A fault aimed at a step of a move has no time or target until the run gets there.

- Triggers in the scenario format: not built, because the lab could not run such a file.
- A first run to find the step and a second with the fault: not built, because it costs one run per fault.
- Chosen: inject during the run and save the fault as an ordinary timed event. Operations sort before all other
  actions of the same microsecond, so it does not matter when they were scheduled. A test compares the two records.

Each trial is a forked process that writes out each injected fault at once, so a crash can be shrunk too.

## One random stream per node and link

With one generator, removing a node would change every other node's key and clock, and most shrink steps would lose
the failure. The streams are therefore derived from the seed and the scenario's node IDs. A crash, an exception and a
busy loop, planted in a throwaway core, each shrank to 2 nodes and at most 3 events.

## No model of CPU time

At 2eea22b the reference merge, cut to 15 s, took 82 s of CPU time. The guess was that hubs poll once per packet,
where a busy daemon would drain its socket first. The experiment blocked a host after each poll for 2 µs per route,
10 µs per interface and 10 µs per packet sent.

| Processing time | 680 + 320, seeds 1-3: CPU s | `cold_start_s` | 2,500 + 1,200, seed 1: CPU s | `cold_start_s` |
|---|---|---|---|---|
| None | 9.6, 10.3, 10.6 | 0.87, 0.93, 0.87 | 82 | 0.92 |
| As above | 7.1, 7.8, 9.8 | 0.90, 0.96, 0.90 | 67 | 1.52 |
| Four times that | 9.4, 9.3, 10.9 | 1.14, 1.39, 1.34 | | |

The guess was mostly wrong. A fifth less CPU time does not justify invented constants in every simulated figure, so
the change was dropped. In the profile of 680 + 320, the simulator's own functions had 7% and the checker's about 3%;
the largest entry was the core's listing of its routes.

## Graph models

The first hub model let every client serve as a relay for later ones. It gave 42-45% leaves where NYC Mesh has 54%,
and 5-7% where Freifunk Aachen has 19%: too few clients kept a single link. A separate class of single-link stations
gave 53-55% and 18-20%. The largest hubs are still 6-37% smaller than the real ones, so the star with 600 leaves
remains a separate test.

## Ageing

The core has no way to skip time, and jumping the clock would expire every lease. The run therefore moves the events
together instead: two years become about 24,500 simulated seconds. Leases do not shrink with the days, so the slots of
departed nodes accumulate. On 300 nodes `orphaned_slot_count` rose to about 400 and fell to 34-66 during each of the
three splits in 45 days. A leak would show as a rising minimum. The run cannot find a fault that needs two years of
uptime, such as a counter overflow.
