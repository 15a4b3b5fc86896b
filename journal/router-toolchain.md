# Toolchain of the router build

**Problem.** `ventod` must be a static big-endian MIPS program of at most 2.5 MB (now 3 MB), built from Debian packages only.

| Option | Result |
|---|---|
| Debian's `g++-mips-linux-gnu` with glibc | Rejected without measuring. Its libraries are hard-float, and the 24Kc of most routers has no FPU. qemu's default CPU has one, so a test would not have shown that |
| The OpenWrt SDK | Not in Debian |
| Clang 19, with musl, compiler-rt and libc++ compiled soft-float from Debian's sources; `-Oz` and LTO | Chosen. MIPS: 1.26 MB, and 1.38 MB once stable addresses were added. aarch64: 1.02 and 1.09 MB |

The cost is a download of LLVM's source and about 8 CPU minutes for the two sysroots. The tests run with `-cpu 24Kc`.

## What failed

- Debian's Clang did not find libc++ headers in `SYSROOT/include`; the toolchain file names the directory.
- libsodium's `--enable-minimal` omits the 128-bit SipHash that the link layer uses.
- The first mixed mesh passed on aarch64 and ended as 21 networks on MIPS: the emulated daemons sent, but received nothing.
  qemu 7.2 converts a received `sin6_scope_id` with a 16-bit swap, so a big-endian guest reads `index << 16`.
  The daemon now accepts that form when the index names no interface.

## Speed

All figures are user instructions of little-endian MIPS32r2 under qemu-user.

**Curve arithmetic.** Clang's scheduler interleaves the ten sums of a field multiplication, and MIPS has one accumulator: `fe25519_mul` had 90 `madd`
instructions, 1,062 moves to or from the accumulator, and 776 loads and stores. The first guess, that `-Os` was the cause, was wrong.

| Compiler of the two curve files | Signature, millions | Verification | X25519 |
|---|--:|--:|--:|
| Clang `-Os` (before) | 1.54 | 4.83 | 4.20 |
| Clang `-O2` | 1.52 | 4.81 | 4.19 |
| Clang `-Os`, `-march=mips2`, which has no `madd` | 1.40 | 4.46 | 3.87 |
| Clang `-Os`, `-mllvm -pre-RA-sched=list-hybrid` | 0.83 | 2.37 | 2.05 |
| GCC 12 `-O2` | 0.72 | 1.88 | 1.69 |
| GCC 12 `-Os` (chosen) | 0.58 | 1.36 | 1.23 |

Compiling all of libsodium with GCC raised SipHash, which runs for each packet, from 845 to 1,097 instructions, so only those two files use it.
On ARMv7, Clang needs 0.54 and 1.31 million, and stays.

**Optimization level.** A hub with 20 leaves at the protocol of `ed31dc0`, in thousands of instructions per received packet. The three builds ran side by side, three times.

| Build | `ventod`, MB | Busy leaves | Return after 10 s |
|---|--:|--:|--:|
| `-Oz` (before) | 2.38 | 61.8 to 62.8 | 101 to 111 |
| `-Os`, and `-Oz` for six rarely run modules (chosen) | 2.71 | 52.4 to 52.8 | 88 to 96 |
| `-O2`, and `-Oz` for those | 3.22 | 46.0 to 46.7 | 77 to 83 |

`-O2` exceeds the 3 MB of free flash. `-O2` for only the link, routing, group and node modules took 2.89 MB and, in one run, gained no more than `-Os`
throughout (2.85 MB), since the daemon's own loop was a large part of the cost. What remained in that run: `memcpy`, `memcmp` and `memset` 21%, which Clang
rarely inlines on MIPS, SipHash 7%, and software floating point and 64-bit division at least 6%.

## Size

At `d19d5ba` the MIPS daemon had 2.965 of its 3 MB. Of its symbols, 1.0 MB are Vento's functions, 0.7 MB containers of its types, 0.15 MB locales and 0.11 MB CLI11.

| Big-endian `ventod` | MB |
|---|--:|
| `d19d5ba` | 2.965 |
| A: `-Oz` also for DNS, names, consensus and placement | 2.942 |
| A, `-fno-sized-deallocation` and `--icf=all`, which may merge functions whose addresses are compared | 2.910 |
| A, `-fno-sized-deallocation` and `-fnew-infallible`, with which a failed allocation aborts instead of unwinding | 2.894 |
| A, `-fno-sized-deallocation` and `-inlinehint-threshold=100` instead of 325 | 2.838 |
| libc++ without wide characters | Did not compile |

The chosen build has `-Oz` for migration too, both `-f` options and a threshold of 50. Little-endian, it has 2.765 MB instead of 2.942. The guess that more `-Oz` modules
would suffice was wrong. The hub with 20 leaves, in thousands of instructions per received packet, three runs side by side:

| | Busy leaves | Return after 10 s |
|---|--:|--:|
| Before | 64.6, 63.7, 64.4 | 94.7, 100.8, 94.0 |
| Chosen | 101.7 (with two signature checks), 68.3, 64.7 | 100.3, 95.8, 99.0 |

Membership and further routes needed 250 kB more. Each row includes those above it. No change touches the code that runs for each packet.

| Big-endian `ventod` | MB |
|---|--:|
| `29eb2dc` | 2.906 |
| `getopt_long` instead of CLI11, and no code for peers of 0.1.0 and 0.2.0 | 2.749 |
| `-fno-rtti`: each lambda in a `std::function` had its mangled name and two virtual functions | 2.690 |
| `-Oz` for the reports and the gateway driver, and `std::stable_sort` in seven places. An instance of libc++'s `std::sort` takes 3 to 9 kB without its helpers, and one of `std::stable_sort` about 1 kB | 2.629 |

`--icf=all` with lld's `-O2` saved only 5 kB, and is not used. What remains: the locales take 116 kB and further functions of libc, because toml++ parses floats with a stream and libc++ 19 has no
`std::from_chars` for them. The unwinding tables take 187 kB. 44,700 instructions, or 179 kB, are `nop`, mostly in delay slots that Clang does not fill.

## Other limits of qemu-user

These come from reading `linux-user/fd-trans.c` and `syscall.c`.

| Limit | Consequence |
|---|---|
| `ipi6_ifindex` is not swapped | The scope ID selects the outgoing interface |
| One neighbor or rule message fails a whole netlink batch | They are sent apart from addresses and routes |
| `IFA_FLAGS` is not swapped | `IFA_F_NODAD` goes in the message header |
| `IFA_CACHEINFO` is not swapped | Lifetimes are far too long, so address expiry is untested on MIPS |
| No `NETLINK_NETFILTER` | Emulated daemons have no stable address |

The OpenWrt recipe packages these static programs and does not compile, so that it ships the files that were tested.
