# Baseline

The tag `baseline` is commit `3ef29cd`. It is the first commit on which the whole main job was seen to pass on an
otherwise idle host. Earlier commits passed parts of it, so most speed work precedes the baseline; those gains are
measured against the commit before each change, in `core-cpu.md`, `mass-start.md` and `slow-links.md`.

Real daemons, default configuration, one 32-core virtual machine, one run each. No promise was violated. The cold starts
ran for 10 s after settling, and the merge for 15 s after link-up.

| Scenario | Cold start, s | Mean routes | Stretch | Identities |
|---|--:|--:|--:|--:|
| Freifunk Leipzig, 210 nodes | 1.53 | 52 | 1.06 | 12 |
| NYC Mesh, 938 nodes | 5.27 | 67 | 1.05 | 20 |
| A hub with 600 leaves | 2.65 | 75 | 1.00 | 12 |
| 680 + 320 | 5.12 | 62 | 1.08 | 20 |

The 680 + 320 merge was reachable after 0.11 s and settled after 0.64 s. It moved 320 nodes as a block, put 11,622 bytes
on the bridge and lost no packet.

The simulated reference merge passed on two scenarios: reachable after 0.11 and 0.19 s, settled after 0.32 and 0.33 s,
with 6,081 and 6,260 bytes on the bridge.
