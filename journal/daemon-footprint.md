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

Reports are rendered in `ventoctl`, and the daemon serializes lists one row at a time. Ten runs of each of nine commands on
the 600-neighbor hub raised its RSS by at most 56 KiB. Their median times were 7 to 27 ms in two runs on a busy host. The
slowest single call took 28 ms in one run and 106 ms (`doctor`) in the other.
