# Names

**Problem.** Routers had no names. Many are called `OpenWrt`, islands merge, and an ambiguous name must never resolve to an arbitrary node.

## Where names are stored

Only the last option was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Register names by consensus | Islands grant the same name, so a merge needs the ambiguity rule anyway |
| Store them like locator records, and wait a fixed time for answers | A lost or late answer makes an ambiguous name look unique. A record also outlives its owner by 80 min |
| The same, with replies that carry shares of a total | Detects the loss, but a replica that lacks a record still cannot know it |
| One replica per level 1 group, with replies merged along the hierarchy | Chosen. The replica knows its members from the routes, so it needs no hand-over, no expiry of owners and no periodic traffic |

The cost is a search that reaches every level 1 group, where that for a locator reaches two in each level 2 group.

## A shared name during a partition

With one of two owners cut off, a search was complete and had one match, so each side resolved the name to its own router.

| Who remembers the conflict | Result |
|---|---|
| The requester | Helps only a requester that has asked before |
| The replica, as a record of a departed member | Is cut off together with the member's group |
| Each owner, in its signed record | Chosen. The record is reachable exactly when the wrong answer would be |

One conflicting ID is enough for the answer, and keeps 3,000 routers called `OpenWrt` from updating each other 3,000 times. It does not expire,
since any lifetime only postpones the wrong answer. It is not in the state file, so that a restart releases the name of a discarded router.

The delay of a router's search for its own name first followed the present node count, which can be low during a move. A merge of 30 and 15 real daemons then sent
20 to 21 kB across its bridge (5 runs), against 9 to 10 kB without these searches (5 runs). With the largest count so far it sends 9 and 10 kB.

A silent member used to count as having no name, for the sake of version 0.1.0. That could hide a second owner, and now makes the search incomplete.
The figure below for one daemon of 0.1.0 predates that.

## The DNS library

| Option | Result |
|---|---|
| ldns, shared | Debian's build loads libcrypto. A minimal program grew from 1.1 to 3.1 MB of resident memory |
| ldns, static | Its packet code still refers to libcrypto: 303 undefined references |
| c-ares | Debian 12 has 1.18, which cannot write responses |
| The C library's resolver functions (`ns_initparse`, `ns_parserr`, `dn_comp`) | Chosen. glibc and musl both maintain them, and they parse all untrusted input. A response has one record, whose fixed fields are appended by hand |

## The LAN resolver

A resolver that answers only the mesh zones would refuse every Internet name, and one that holds port 53 would keep dnsmasq from starting.
The daemon therefore forwards other names, and tests every 2 s whether another server wants the port.

## Results

| Measure | Result |
|---|---|
| 50 real daemons on links without delay, 50 first lookups with `dig` | All correct; at most 0.08 s, including the start of `dig` |
| The same with one, and with five daemons of 0.1.0 | 8 of 8 correct in up to 4.5 s; 8 of 8 `SERVFAIL` |
| First lookup among 6,000 simulated nodes on radio links, 3 seeds | 0.25 to 0.30 s |
| Simulated cold start of 1,500 nodes, 3 seeds | 3.8 to 5.7 s with names, 4.4 to 5.3 s without |
