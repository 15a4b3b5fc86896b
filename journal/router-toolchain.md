# Toolchain of the router build

**Problem.** `ventod` must be a static big-endian MIPS program of at most 2.5 MB, built from Debian packages only.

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
