# A gateway that is late

## Problem

A gateway with 605 real homes was at 99% CPU for 14 s as their flows started. Simulated, 1,900 homes that start at once took 22 s: 4.7 million instructions each, of which the key agreement was 2.5.
All figures are simulated unless marked: a tree of hubs with 50 leaves each, a gateway of 400 MIPS, 2 packets/s per home, one seed each.

Counting the gateway's inputs by kind showed the rest:

| Per second | Cause |
|---|---|
| 3,000 queries for 100 contacts | Each waiting home repeated its own |
| 3,000 captured replies | No route yet. Each that was read after the route installed it again |
| After a power cut: 3,500 own queries, signed updates, 14,000 socket drops | The gateway repeated queries whose answers were in its own socket. Homes renumbered and repeated signed updates, which cost 1.4 million each. It did not recover in the 20 s of that run |

## The agreement

Half of it was libsodium's subgroup check in the conversion of the key. X25519 clamps its scalar and is safe on the twist, so the check protects nothing here, and a key with a torsion part has another address.

| Conversion | Instructions under `qemu-mipsel` | Verdict |
|---|--:|---|
| libsodium | 1,238,000 | Replaced |
| `boost::integer::mod_inverse` on the public value | 432,000 | Chosen. At most 28 kB of code, and a test compares 1,000 keys with libsodium |
| The query carries the X25519 key, and one multiplication checks it | About 5,000, by estimate | Not built: 34 bytes more in each search, for 18% of a contact |

The simulator counts the inversion with 64-bit limbs, and so somewhat too low. A second model read the change and found no fault.

## Each change

| Version | Last first reply of 1,900, s |
|---|--:|
| Before | 22.3 |
| The conversion, a tag of one block, no second write of table 119 | 16.8 |
| A queued requester is told its wait | 13.3 |
| Own repetitions at 200 a second; unverified hints; tags on repetitions; no second route | 13.5 |

The last row is for the power cut, and its parts were not measured separately. Homes also store their tickets, and accept a tentative answer from the locator that a gateway announces.
That answer had made each of them search and wait up to 1.5 s. A clone that announces itself as a gateway can thus take a new flow to its original until it yields.

| All homes and the gateway lose power | Mesh reachable, s | `internet_recovery_p99_s` |
|---|--:|--:|
| 600 homes, before | 3.9 | 12.6 |
| 600 homes, after | 6.7 | 6.9 |
| 1,900 homes, before | Not read | Over 17, when the run ended |
| 1,900 homes, after | 11.2 | 16.6 |

The later builds have other changes too, and which of them slowed the joins is not traced. **The target of 5 s is missed.** In the large run the socket still dropped 22,755 datagrams.
In similar runs the gateway sent 1,500 answers a second and got under 400 proofs, probably because homes in networks that it had not yet admitted could reach it, and it could not reach them.
A notice cannot slow those homes. They would have to back off by themselves, or wait until the gateway's network has a route to theirs.

## Which gateway

| Case | Cause | Fix |
|---|---|---|
| `gateways` seed 7500007: the only gateway returns with a new key | Behind links with 64 to 80% loss, a home needed two answers, at the backoff of the dead gateway | Once the dead one's offer has gone, take the routed gateway after 3 s without an answer. 31.5 s became 18.2, and 120 fresh seeds passed |
| 6,000 real daemons: after a power loss, homes took gateways behind bridges of 256 kbit/s and stayed | By the code: the far ones answered first, and a former gateway forbids a further change for 124 min | Distant gateways wait 3 to 6 s, and a home may leave one. It has unit tests only |

The first version waited 10 to 50 s, at every home. With real daemons, a single home whose two near gateways failed then waited 10 to 45 s instead of 1.6. The wait now needs a gateway with 32 clients, and is short enough for an outage of under 12 s.
If the near gateways are late for longer, a crowd still crosses the bridge, and returns only with its reviews. The second real run at full size had the long wait.

The wait had two faults. Echo replies of a gateway without a daemon postponed its start by 10 s, so a failover took 17 s; they now count towards it. And a near gateway that had died with the present one was awaited too.
A suspect offer now ends the wait, since a link is suspect only if the neighbor's kernel is silent. Pinging the near gateways would give the same evidence about 0.5 s sooner on an idle link, and was not built.

## First packets through the tunnel

Not built. An idle home could install its tunnel route from the announced locator, but the hop-by-hop path has to stay for gateways and relays of 0.3.0, which pass on no locator.
So no data path would go. Every idle home would also have to learn each move of its gateway before the drain ends, from a flood that nothing acknowledges.
