# Certified membership

## Problem

Excluding one router took a new shared key on all others, three passes over the mesh, and any member could announce any prefix. The requirements that shaped the design:
no clock, no online authority, no public-key operation for a returning neighbor, no loss while a mesh changes over, and no change for a mesh that keeps the shared key.
[docs/membership.md](../docs/membership.md) has the result and the current figures.

## The handshake

| Option | Verdict |
|---|---|
| Noise XX or IK, with ephemeral keys | Not built. Each return costs two or more agreements, 600 of them 3.7 s on a hub. Nothing is encrypted, so forward secrecy gains nothing |
| A separate exchange below the link handshake | Not built. It needs its own retries, pacing and neighbor entries, and doubles the packets of a returning hub |
| One sender key per router, given to all neighbors | Not built. Each leaf could pose as the hub to the others. It remains only for hellos, which are multicast |
| Static pair keys in the existing token handshake (chosen) | The handshake already had a class of packets that can only cause challenges: possible replays. A packet without a proof joins that class. No new timer or retry |

The price of static keys is that the thief of a router's key can pose as anyone to that router.

Unauthenticated hellos would have been simpler, but a beacon carries the clock that converts lease deadlines, and missing hellos raise a link's cost. Hence the hello key, and its replacement after a revocation.

Enabling certificates only by a restart would have saved the change of keys inside a session. A restart is not free of loss for a node alone in its group, and replacing an authority needs the same message anyway.

The authority converts the Ed25519 key to X25519, which took a first contact from 3.85 to 2.6 million instructions for 32 bytes. The directory has since made its conversion cheap in another way.

### A wrong guess: ignoring the pace of an unproven packet

At first, a packet without a proof could not set the retry interval beside a session. But a rebooted hub can prove nothing until a leaf has sent its ticket. The leaves kept their 500 ms attempts,
their tokens expired, and the hub replaced 224 of its 600 new adjacencies in one run. A forged interval does no more than a replayed one, so it now counts.

| Simulated: a gateway hub with 600 leaves at the peak profile returns after 10 s, `reachable_s` | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| Shared key | 5.0 | 6.6 | Over 10 |
| Certificates, after the change | 7.5 | 7.4 | 6.5 |

The hub is saturated in all of these. Seed 1 had 7.4 before the change too, so the change removed the replaced adjacencies and a third of the bytes, and not the time. Without the gateway's clients, certificates added 0.2 to 0.4 s to 3.6 to 5.2 s (six pairs of runs).
That is about 200,000 instructions per leaf: six blocks of BLAKE2b, larger challenges, and the message with the ticket.

Challenges with a certificate and a ticket are three times as large. A hub that returned after 10 s found about 7,000 packets of its leaves in the first 0.5 s, and its socket dropped 900 to 1,500.
Omitting both from challenges without an echo changed `reachable_s` from 6.0, 5.5 and 8.9 to 6.8, 4.2 and 6.4 s, which is within the spread of those runs. The target of 3 s is missed with the shared key too.

## Revocations

| Option | For 1,000 revocations | Verdict |
|---|---|---|
| One signature each | 105 kB, and 5.5 s of verification on a router | Not built |
| One list per authority, with a version | 8 kB on every link for each new revocation. Two volunteers in a partition sign conflicting versions | Not built |
| Lists of up to 64 IDs, of which a superset replaces a subset (chosen) | 16 lists, 10 kB and 88 ms in all; one packet for a new one | No version is needed, so nothing conflicts |

An ID has 64 bits. A stable address has 56, so a longer one would protect nothing.

A revoked router that is a cut vertex would never tell the routers behind it, because its adjacency ends first. The refusal therefore carries the list, and a revoked router that runs unchanged repeats it in its own challenges.

## Announcements

A signature in each route would cost a verification per route change, and `Route::detail` has 64 bytes. The certificates of announcers spread as the lists do instead, and are stored, so that a restarted router
does not withdraw routes while it waits for them. Signed paths, as in BGPsec, were not attempted: a member can still claim a path to a certified origin.

## Review

A second model read the handshake, the store and the driver, and ran seven fault cases on real daemons twice. It found no fault. It noted that a replayed, superseded list in a challenge is not charged to the interface.
That stays: the check costs about as much as the list's hash, and a charge would let revoked neighbors delay first contacts. No cryptographer has reviewed the construction.

## What stands in the way

- If a hub and its leaves all lose power, nobody has a ticket, and the hub pays 2.6 million instructions per leaf: 3.9 s for 600 at 400 MIPS (computed). A leaf could store its hub's ticket, as a home does for its gateway, and send it before it knows the hub's certificate.
- An island that lacks all of 1,000 revocations needs about 6 s behind 256 kbit/s, because the 10 kB share the link's 3.2 kB/s of control traffic with the merge.
- With the CPU model, the added branches shift the timing of runs without authorities, as any change of the core does. Without CPU limits, the record of a merge of 90 nodes was identical to the byte.
- The campaign with `--certificates` first failed 4 of 60 `gateways` seeds. In each, a gateway was a clone and replaced its key, which voids its certificate. That is the product's behavior; the model now enrols the new key.
- The lab has no certificates, so real daemons have run them only in meshes of up to seven routers.
