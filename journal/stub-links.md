# Stub links, and the cost of a link packet

A hub with 150 or 300 busy leaves used 34 or 82% of 400 MIPS in version 0.3.0. It exchanged seven packets a second with each leaf, none of which
could find another path, and its probers copied and sorted all neighbors several times a second.

All counts are instructions of the real little-endian MIPS binary under QEMU, with native leaves, and are single runs on a busy host.

## Options

| Option | Result |
|---|---|
| Every link to a leaf is a stub link | Not built. It needs no wire field, but also covers the ends of a chain and pairs, where probes are cheap and measure queues and loss |
| An interval that grows with the number of leaves | Not built: each intermediate value needs its own timeouts |
| **A node with eight neighbors offers, and the leaf accepts** | Kept. A gateway declines, since its clients have alternatives. A peer of 0.3.0 never accepts, so a hub gains only as its leaves are upgraded |

Only the sender of a probe measures the round trip. The ends therefore take turns again behind a queue.

## Results

| Hub with busy leaves, millions of instructions a second | 0.3.0 | Stub links and incremental probers | All changes |
|---|--:|--:|--:|
| 150 on links, user space | 70.8 at `-Oz`, 51.1 at `-O2` | 2.9 at `-O2` | 3.1 at `-Os` |
| 300 on links, user space | 131.5, saturated | | 4.7 |
| 300 on four sectors, user space | 72.3 | | 7.5 |
| 150 on links, whole guest | | | 21.8 |
| 300 on links, whole guest | | | 31.6, and 48.3 in the first half minute after a cold start |

The whole guest includes its timer tick (1.1) and the forwarding of 370 packets a second (about 7.5 at the earlier 21,000 each; not measured again).
Without those, the hub uses about 3.3% and 5.7% of 400 MIPS. The two changes of the middle column were not measured separately.

The probers now follow `take_changed_neighbors`. The MTU prober has a deadline for each interface and link, and the best-effort prober leaves out
a hub's leaves. It still visits all other links once to five times a second, and the decisions of both are still outside the core.

What a stub link gives up: its failure is suspect after up to 4 s instead of 0.5 s, a smaller MTU is found after 30 s instead of 5 s, and
an idle one is paced as 256 kbit/s until its messages use up the burst.

## A request and its reply

The figure is the difference between 20 leaves that probe every 3 s and 20 of a modified build that probe every 0.3 s, with 1.5 packets for each wakeup.

| | User | Kernel | Sum |
|---|--:|--:|--:|
| 0.3.0, by an earlier method | | | 134,000 |
| `recvmmsg`, `sendmmsg`, no netlink read, no poll of the other components | 16,000 | 45,000 | 61,000 |
| The same with pacing, second run | 24,000 | 42,000 | 66,000 |
| A program that only answers | 2,000 | 31,000 | 33,000 |

**The target of 55,000 is missed.** The slow runs differ by 7,000 user instructions per exchange, so the two rows do not show a regression.
What is left in user space, as shares of the guest in the first run: SipHash 3%, of which half derives the same key for every packet;
`Channel::get_deadline`, four times per exchange, 3%; 64-bit division 2%; soft-float 2%. In the kernel, nftables and connection tracking took 7%, and `ppoll` visits 11 descriptors.
The next steps are a cached key and a cached deadline for each peer, and integer loss estimates.

## Forty idle routers on one segment

Sixteen of their 22 frames a second were the best-effort echo requests and replies, one exchange per router in 5 s. They now share one exchange in 0.8 s, which is 2.5 frames.
A stopped queue makes an interface look idle, so they also compare the kernel's count of IPv6 output with the transmit counter. The queue's backlog would need a netlink dump.

On a host with a load of 50 to 150, 16 routers sent 5.7 to 17.6 frames a second in six runs, against 10.0 to 34.6 in three before. Two of three runs of a build with only the day's core changes had 130 and 145.
With 40 routers, three runs had 40, 175 and 400, and one of `29eb2dc` had 45. In the two that we sampled, merges or the end of the busy period fell into the window. One later run at a load of 20 had 15.5. **The target of 10 is missed.**

## One table and socket for the probers

The three probers share a neighbor table and an ICMPv6 socket in `src/linux/links`. Each MTU attempt and each silence had opened a socket. The gain in CPU time and memory is not measured.
Their decisions are still outside the core, so the simulator does not cover them.
