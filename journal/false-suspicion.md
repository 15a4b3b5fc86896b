# What a false suspicion costs

The design assumed that a wrong suspicion is free, since it only changes routes. At 300 daemons that seemed true. At 3,700 it was not.

## Evidence

The reference merge ran on 14 machines with `34bb05d`. Two of three seeds violated promises, and `reachable_s` was 10 to 64 s, although
all pairs were first reachable after 0.2 s. In the worst, one machine saturated as the old locators were removed, and its relay fell
0.14 s behind. That caused 170 suspicions within 1.3 s. Each that split a level-1 group exported host routes to over a thousand nodes.
Those were rewritten about 12 times per node, 1.2 million writes in 7 s, which kept the machines saturated. Loops lasted up to 4 s.

## Options

| Option | Verdict |
|---|---|
| Delay only the exports, and end a first suspicion at its first answer | Not built. Until the exports arrive, a covering route leads back into the part |
| Suspect more slowly during moves and renewals | Not built. It misses a stall with any other cause |
| A floor of 250 ms on the silence of a busy link; hints stay fast | Chosen |
| Twice as many relay processes in the lab | Also done. The relay's stall is no property of a link |

| Three seeds each | Before | Both changes |
|---|--:|--:|
| Suspicions | 181 in the one run that we counted | 0 |
| Seeds with a violation | 2 | 0 |
| `reachable_s` | 9.8 to 63.8 | 0.21 to 0.24 |
| Longest relay backlog, s | 0.07 to 0.21 | 0.03 to 0.05 |

The two changes were not measured apart, and the shorter backlog alone may explain the result. The floor adds about 0.15 s to each silent failure.

## Open

The floor is a threshold, and a longer stall of many links still starts the same storm. An export is flooded through a whole scope, and path
vector explores several paths as it appears and disappears. We would try a rate limit on the exports that a node admits, as for small
networks, and a sequence number per export in place of the query.
