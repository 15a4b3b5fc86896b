# Loops in a half-upgraded mesh, and after a reboot

## Half-upgraded

**Problem.** With half of the routers on 0.3.0, packets looped longer than with 0.3.0 alone ([withdrawn-routes.md](withdrawn-routes.md)).

**Wrong guess.** I took the cause to be that an upgraded router switches without the query of 0.3.0, and planned to restore it. A replay of the kernel routes showed otherwise.
In 14 of 16 loops, an old router had switched to an upgraded one, whose own next switch ended the loop. That router had advertised a route while it still waited for the permit, and forwarded by the previous one.
An upgraded neighbor would have asked for a permit first.

**Rule.** While a new selection waits to replace a route, a neighbor with 0.3.0 gets no routes, for at most 150 ms. Queries stay as they were.

**Real daemons** in a ring of 12 with three chords and 5 ms per link, on a busy host. Each cell has the loops; the longest in ms; the undelivered packets. The first run of each row did not alternate.

| Faults | Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 11 carrier losses of 1 s | 0.3.0 alone | 0; 0; 30 | | |
| | Half upgraded, before | 10; 30; 42 | 13; 36; 20 | 10; 19; 19 |
| | Half upgraded, after | 0; 0; 21 | 0; 0; **26** | 0; 0; **32** |
| 6 reboots of 1 s | 0.3.0 alone | 16; 39; 169 | | |
| | Half upgraded, before | 18; 32; 144 | 14; 22; 105 | 18; 42; 90 |
| | Half upgraded, after | 0; 0; 104 | 0; 0; 106 | 4; 43; 98 |

The remaining loop was between two routers with 0.3.0. The 30 daemons with rebooting hubs, which had looped for 175 ms, were not run again.

## After a reboot

A rebooted router does not know who still forwards to it. Most such loops closed over a path that contained its previous daemon, which only a *restarted* daemon ignored. Now both do, for 5 s.
In six **simulated** meshes of 120 nodes with four hub reboots each, the loops fell from 16 to 5 and the control packets of the recovery by 3%. The longest lasted 10 ms instead of 8.
The ring above had none with only upgraded daemons, in one run before this change.

The rest needs the ingress fence of [withdrawn-routes.md](withdrawn-routes.md#open-in-order), which is not built. The simulator has no ingress filter, and the lab does not record one, so both need a new record entry first.

## The check on each hop

The simulator now checks that each next hop has the same prefix with a lower rank. In 460 campaign seeds it reported four cases, all at a daemon that had just resumed from a long pause and still trusted its old adjacency.
That is the stated limit of 30 s for the permits of a lost neighbor, so such a daemon is exempt as a user for 11 s. The check samples each 100 ms, and the exact search for loops stays.
