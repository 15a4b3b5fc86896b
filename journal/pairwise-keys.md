# Pairwise keys instead of signatures

## Problem

Each end signed and verified once per confirmation, every 30 s, and each correspondent of a mover verified its record. At the switch of a merge,
a simulated gateway was busy with that for over 4 s. The signatures were also 128 bytes of a first contact.

## Costs

Instructions under `qemu-mipsel`, in millions.

| Operation | Clang | GCC, as now built |
|---|--:|--:|
| Signature; verification | 1.55; 4.84 | 0.58; 1.36 |
| Conversion of an Ed25519 key; X25519 | 4.38; 4.20 | 1.22; 1.23 |
| A tag; the hash of a key; a ticket | 0.023; 0.008; 0.005 | Not compiled with GCC |

The conversion costs as much as the agreement because libsodium checks the subgroup. It has no call without that check.

## Options

| Option | Per end, GCC | Verdict |
|---|---|---|
| Signatures | 1.9 for the contact and for every confirmation | Replaced |
| Signed first contact, and a key at the first confirmation | 4.4 once | Not built: the first confirmation follows after 5 s, and the bridge keeps the large answers |
| An ephemeral key exchange | More than the next, and a further message | Not built. Nothing is encrypted, so forward secrecy gains nothing |
| Static keys, from the first message on (chosen) | 2.5 once | A first contact costs 27% more than before, and its two agreements are in series: 20 ms at 250 MIPS instead of 8 |

Static keys need no handshake, so the rules for nonces, incarnations and clones did not change. They allow impersonation towards a node whose key is stolen, which signatures did not.
A second model read the construction and found no fault. It has had no other review, and tickets have not run on real daemons.

Returning traffic is no confirmation: the kernel counts no packets per route, and a source address proves nothing. The other end's confirmation counts instead.
At first that query was not authenticated, so a member that forged it could keep a stale route. It now has a tag over the incarnation, the locator and the uptime, which must be within 6 s of the expected one.

## A server

Simulated: 1,500 clients at 0.3 packets/s, a server with 400 MIPS, one seed.

| Phase | Result |
|---|---|
| All clients start within 3.3 s | Busy for 12 s, of which 9.3 are agreements. The median first outage is 6 s |
| Afterwards | 0 to 9% of its CPU in any second, about 3% on average |
| It reboots at another hub | Busy for 3.1 s with tickets. The last client returns after 11 s; the 99th percentile was not measured |

So the target of 3 s for 6,000 clients is not met, and 6,000 were not run. What stands in the way:

- Only 1,024 correspondents are published, in one message. The others find the server by their own retries.
- After the reboot it spent 0.8 million instructions per client, although a ticket takes under 0.05. That was not profiled. Its socket overflowed in the run, and clients whose first answer was signed have no ticket until they confirm.
- It reads queries in order of arrival, so repetitions compete with the exchanges that it has begun.

## Timers

Every timer of the resolver visited all entries, every batch of updates all pending ones three times, and every second all locators were looked up in the kernel table.
The first two now keep ordered deadlines, and the third runs only for changed routes or locators. These were not measured separately.
