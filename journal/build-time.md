# Build time on two cores

**Problem.** The first `make demo JOBS=2` in a minimal Debian 12 root took 9 minutes. Small files took 15 to 30 s each,
because each one instantiates nlohmann-json and header-only fmt again.

All figures are single runs on a host saturated by other work, so compare only within a row.

| Change | Before | After | Kept |
|---|--:|--:|---|
| One translation unit per module: CPU time of `make demo` | 13 min 15 s, with package installation | 6 min 12 s, with more code | Yes |
| `-O2` for `-O3`: CPU time of the demo's programs | 7 min 48 s | 7 min 7 s | No: a small gain, and its cost at run time was not measured |

Unity builds make names in anonymous namespaces collide. That happened twice in the first minutes, once in tests, which
are now compiled separately. At first only `make` enabled the unity build, so a plain CMake build hid collisions; it is now
the default for both.

Debian's default Clang 14 rejects `std::views::keys` of libstdc++ 12, so clang-tidy, the sanitizers and the fuzzers use
Clang 19. Debian 12 has no Ruff; flake8 lints the Python code.
