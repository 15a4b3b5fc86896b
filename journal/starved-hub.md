# A hub without enough processor time

[late-hub-timeouts.md](late-hub-timeouts.md) has the cause and the fix. The model that measured processor time found it: a hub with 600 leaves and 5% of a core never settled after a power loss of 10 s.

A tenth of both shows it with 61 real daemons. 30 s after its return, the hub had used its 0.15 s of processor time and had no locator, and the
leaves were in 60 networks. After 21 s without a quorum each leaf founds a network, so the hub's delay turns a restart into a merge of
as many networks as it has leaves, which costs it more time. [hub-return.md](hub-return.md) has two designs that would reduce that cost.

Single runs of that star on a busy host:

| Build | Share of a core | Result |
|---|--:|---|
| Unchanged | 100% | Settled after 1.5 s and 0.24 s of processor time. The hub then used 11% of a core, and sent 490 packets/s |
| Unchanged | 2% | Settled after 9.5 s and 0.19 s of processor time |
| A busy probe interval of 2 s instead of 250 ms | 100% | The hub sent 104 packets/s |
| The same | 1%, 0.5% | Not settled after 45 s. Not kept |

The lab's probes make every link busy, so the settled hub needs far more than its quota. But the return alone also costs more than the test's
quota gives in 30 s, and fewer probes are not enough. In a profile of the settled hub, `sendmsg` takes 50%, and route lookups 15%.

In one later run, the hub had not settled after 120 s and 0.6 s of processor time either. It settled 3.1 s after its quota was lifted, and then used 5.4% of a core,
eleven times the quota. Every daemon has some quota below which it cannot answer its neighbors, but this test does not show that 0.5% is below that for every design.
A fix would have to lower the cost of a packet and of the merge.

## What feeds the overload

One iteration of the starved hub's event loop took 5 to 10 s, and six ran in 40 s. Each handles all that has accumulated during the previous one, so they never get shorter:

| Part of an iteration | Processor time | Why it grows with the delay |
|---|--:|---|
| Receiving | 5 to 17 ms | Each leaf retries every 200 ms, however long the hub takes |
| The core | 6 to 17 ms | The hub's own delay makes its links count as slow, so it compresses messages. Requests time out and are sent again |
| Probers and interface counters | 3 to 9 ms | They are due every 1 to 1.5 s, and read a copy of each echo request |
| Sending | 3 to 8 ms | |

An iteration that outlasts the 9.5 s of a stall ends adjacencies, whose handshakes and routes are then repeated.

## Attempts

None was kept. Each cell is one run with real daemons on a busy host.

| Change | 60 leaves, 0.5% | 600 leaves, 5% |
|---|---|---|
| None | 61 networks after 150 s | |
| A: retries back off to 2 s while the neighbor's kernel answers | 61 networks after 70 s | |
| B: a late daemon sends one hello and admits one new peer per poll, and almost none while it is 1 s late. The probers wait ten times as long as they took | Settled after 186 s | |
| A and B | 172 s | |
| B, and C: no compression | 141 s | |
| A, B and C | 125 s | 536 networks after 300 s |
| The same, with a limit of 0.7 s that includes the wait in the socket | | 399 networks after 300 s |

Admission control thus lets the small star settle late instead of never, but not the large one. That hub sends about 230 packets a second with its quota, and stopped merging at about 200 leaves.
B also harms a hub that is only busy. With the last build and no quota, a cold start of the 600 leaves did not settle within 60 s, and it did with the unchanged build.
A fix needs a cheaper packet, and an admission rule that tells a lack of quota from a burst of work.

`tests/mesh/test_starved_hub.py` is expected to fail. It enforces the quota with SIGSTOP, which needs no root. Its pauses are longer than those of a cgroup.

[overload-pacing.md](overload-pacing.md) has the later changes to the link layer, and what is still missing.
