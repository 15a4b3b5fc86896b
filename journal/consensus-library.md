# Consensus: libraft or our own replica

## Problem

Every group replicates a small slot table among up to seven voters. The code has to run without I/O in the simulator,
keep votes in memory only, fit a router, and leave an idle link near 75 B/s in total. `Replica` was written before this
evaluation, so the question was whether a library should replace it.

## Measurements

Debian 12's libraft 0.15.0-1 on x86-64. Sizes are from `size`: a stripped program that references the ten functions we
would call, linked with `libraft.a` and `--gc-sections`, less an empty program; and `replica.cpp` at `-Os`. Traffic and
times are simulated: one run of seven voters in the library's own `raft_fixture`, with default settings.

| | libraft | `Replica` |
|---|---|---|
| Code | 69 kB, and 129 kB of BSS; libuv and LZ4 are not linked in | 7 kB, from 258 lines |
| Idle messages in 60 s | 7,194 (heartbeat 100 ms) | 0 (asserted in `replica_test.cpp`) |
| New leader after the leader dies | 2.2 s | The route map triggers the election; not measured here |
| State | A log: a snapshot every 1,024 entries, 2,048 trailing entries (both adjustable) | One table |

- **Without I/O: possible.** `raft_io` takes time, randomness, storage and transport as 15 callbacks. The core references
  `clock_gettime` and `getenv`, but no socket or thread function. We would write those callbacks, three for `raft_fsm`, and a
  codec for six message types, since the core passes C structs.
- **Memory-only voters: possible.** The fixture stores everything in memory, and an incarnation could be the server ID.
- **Size: acceptable.** 69 kB is about 2% of the 3 MB flash budget. We did not cross-compile it.
- **Idle traffic: too high.** The leader sends ten heartbeats a second to each follower. At 85 bytes of packet overhead
  that is at least 850 B/s on a link to one follower, for one committee. A heartbeat every 10 s would fit, but the
  election timeout must be longer than the heartbeat, and a group counts as failed within a second of losing its
  coordinator. `raft.h` has no call that starts an election from an outside failure detector. Changing
  `raft_set_election_timeout` whenever the route map changes might imitate one; we did not try that.

## Choice

Keep `Replica`. Idle traffic decides it, and we estimate that the adapter would be longer than the code it replaces. The
cost is that its correctness is ours to show: `models/committee.pml` checks the algorithm, and
`src/consensus/replica_test.cpp` runs the code under loss, reordering, pauses, restarts and voter changes.
