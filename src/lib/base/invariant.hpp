// Assertions of the program's own invariants, in every build. Input from a peer must never reach one.
#pragma once

#include <cstdio>
#include <cstdlib>
#include <initializer_list>

namespace vento {

/// Aborts unless `condition` is true. A crash is safe, since the kernel expires the locators by itself.
inline void assert_invariant(bool condition, const char* description) {
  if (condition) return;
  for (const char* text : {"broken invariant: ", description, "\n"})
    static_cast<void>(std::fputs(text, stderr));
  std::abort();
}

}  // namespace vento
