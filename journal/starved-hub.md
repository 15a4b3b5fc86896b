# A hub without enough processor time

**Open.** The model that measured processor time found it: a hub with 600 leaves and 5% of a core never settled after a power loss of 10 s.

A tenth of both shows it with 61 real daemons. 30 s after its return, the hub had used its 0.15 s of processor time and had no locator, and the
leaves were in 60 networks. After 21 s without a quorum each leaf founds a network, so the hub's delay turns a restart into a merge of
as many networks as it has leaves, which costs it more time. [hub-return.md](hub-return.md) has two designs that would reduce that cost.

`tests/mesh/test_starved_hub.py` is expected to fail. It enforces the quota with SIGSTOP, which needs no root. Its pauses are longer than those of a cgroup.
