# Resident memory of ventod

**Problem.** The targets are 3 MiB on a typical node and 8 MiB on a hub with 600 neighbors. The first build had 5,738 KiB on
a node with one neighbor. `pmap -x` showed only 320 KiB of anonymous memory; the rest was mapped code. The kernel maps
the cached pages around each fault, so nearly every page of a mapped file counts, whether or not it runs. The first guess,
that `-static-libstdc++` would help, was wrong by itself: Debian has only a shared libfmt, which loaded the shared libstdc++
beside the static one.

**Options.** Median RSS of 10 leaves on x86-64, one run each, with header-only fmt and a minimal stand-in for the protocol core:

| Linking | `-O3`, KiB | `-Os`, KiB |
|---|--:|--:|
| All libraries shared | 5,168 | 4,756 |
| Static libstdc++, libgcc and libsodium; shared libc and libmnl | 3,922 | 3,490 |
| Static PIE | 2,776 | 2,440 |

With the real core at `-O3` and the host modules at `-Os`, before stable addresses:

| Linking | Leaves | Hub, KiB | Median leaf, KiB |
|---|--:|--:|--:|
| Shared libfmt and libsodium | 600 | 9,932 | 6,092 |
| Shared libc and libmnl only | 600 | 8,028 | 4,196 |
| Shared libc and libmnl only | 100 | 5,252 | 4,138 |
| Static PIE | 100 | 4,044 | 3,040 |

**Choice.** Shared libc and libmnl. The hub met its target in that run; the typical node misses by 1 MiB, which is libc text
that every other process on the machine shares. Only the static PIE meets 3 MiB, but Debian ships no `libmnl.a`, and a
static libc gets no security updates from the distribution. It remains as `-DVENTO_STATIC_DAEMON=ON`.

Not tried: `madvise(MADV_DONTNEED)` on the text after start-up. It would lower the figure and free no memory.

## Code size, second attempt

With stable addresses, a leaf had 4,150 KiB, of which 268 KiB were anonymous. Median peak RSS of 30 or 100 leaves, one run
each. The mapped part of libc varies by about 100 KiB between runs.

| Build | Text, kB | Leaf, KiB |
|---|--:|--:|
| `-O3` core, `-Os` host modules | | 4,150 |
| `-O2` core, packed relocations | 1,896 | 3,992 |
| The same at `-Os` throughout | 1,650 | 3,768 |
| `-Os` and link-time optimization | 1,512 | 3,710 |
| `-O2` core and link-time optimization (chosen) | 1,729 | 3,576 |
| Static PIE without libmnl, `-O3` | 2,954 | 2,956 |
| Static PIE without libmnl, `-O2` | 2,843 | 2,836 |

The chosen build beats a smaller one because it does not load libm. Three calls needed that library: `sqrt` for `errno`,
`lround`, and a `ceil` in fmt that GCC inlines at `-O2` but not at `-Os`. A simulated cold start of 1,000 nodes took 4.6,
5.1 and 5.3 s of CPU at `-O3`, and 4.4, 4.6 and 6.8 s at `-O2`, on a busy host. Link-time optimization also found two
classes of one name in `vento-sim`.

Only the static builds meet 3 MiB, and barely: the median node of 1,000 had 3,012 KiB. They replaced libmnl by about 25
lines around the kernel's `NLMSG_` and `RTA_` macros, and passed the daemon tests. That was rejected, because a library
should parse netlink, and because libc's pages are shared with every other process anyway. Debian's static libnl is no
substitute: it pulls in 420 kB, including name service code that needs the shared libc.

## Third attempt

A later `std::pow` in the link layer had loaded libm again; a test now checks the libraries. Median of 100 daemons about 10 s after a
68 + 32 merge, one run each, in KiB:

| Build | Peak RSS | RSS | PSS | Anonymous |
|---|--:|--:|--:|--:|
| With libm | 4,044 | 4,044 | 303 | 280 |
| Without libm, and with the other changes since (chosen) | 3,794 | 3,794 | 300 | 280 |
| Also `MADV_DONTNEED` on all read-only segments after start-up, through a preloaded library | 3,260 | 2,990 | 300 | 284 |

The last row is under 3 MiB in steady state, but PSS does not change: it only unmaps clean, shared pages that the kernel can
reclaim anyway. It was not adopted.

## Fourth attempt

Callgrind and the link map showed that about 430 kB of text never ran, mostly the methods of locale facets that CLI11 and toml++ link.
The kernel maps the pages around a fault, so they were resident. `cold_text.ld` moves them to a segment of their own.
A first start also threw an exception for the missing state file, which mapped the unwind tables. Median peak RSS in KiB, one run for each figure:

| Build | 100 daemons | 1,000 | 3,700 |
|---|--:|--:|--:|
| Before | | 3,804, 3,816 | 3,892 |
| Cold segment, no exception | 3,090 | | |
| Also `-Os` for consensus, coordinator and placement (chosen) | 3,030 | 3,056, 3,056 | 3,112 |

The margin to 3 MiB is 16 KiB at 1,000 nodes, and libc and the loader are half of the rest. A reorder by profile could move up to 250 kB
more, but needs a list of symbols that is regenerated with the code.

## Fifth attempt

New code raised the median of 1,000 daemons to 3,088 KiB. `-Os` for `migration` and `node` cut the resident text from 1,060 to about 1,013 kB.
The same benchmark case and seed then had 3,044 KiB, in one run. Shorter runs on another machine had 2,960 and 2,968 KiB for 1,000 daemons,
and 3,004 KiB for 3,700. The cost in CPU time was not measured alone.

## What a neighbor costs

Heaptrack on the hub with 600 neighbors showed a peak of 5.9 MB, and 2.6 MB at the end of the run, or 4.3 kB per neighbor.

| At the peak | Bytes per neighbor |
|---|--:|
| Encoded packets of one poll | 2,650 |
| Unacknowledged messages | 2,590 |
| Session, channel and peer | 1,440 |
| Interface, in the link layer, the driver and the kernel table | 500 |
| Slot replies and reservations | 520 |
| Routes, scopes, summaries and the rest | 2,200 |

Half of the peak was therefore one burst, encoded for all neighbors before any packet was sent or any acknowledgment read.
A poll now ends after 64 packets. The hub's anonymous memory fell from 6,204 KiB to 3,772 and 3,852 KiB.

## ventoctl on the hub

Reports are rendered in `ventoctl`, and the daemon serializes lists one row at a time. Ten runs of each of nine commands
raised the hub's RSS by at most 56 KiB. Their medians were 7 to 27 ms on a busy host, but one `doctor` took 106 ms.

That did not recur in 550 calls at a load average of 48, timed by a shell: `doctor` took at most 15 ms, and no command over 25
ms. Its three requests take no RTNL lock, so the likely cause is a wait for a processor. It is not proven.

Repeating `trace` to one target takes 1 s from about the seventh call, because the target's kernel limits the rate of ICMPv6 errors.
