// Splitting of lists and files that people type. The string algorithms of Boost 1.74 do not compile with the
// libc++ of the router build.
#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

namespace vento {

/// Returns the parts of `text` between each `separator`, without surrounding white space.
inline std::vector<std::string_view> split_and_trim(std::string_view text, char separator) {
  constexpr std::string_view kWhiteSpace = " \t\r";
  std::vector<std::string_view> parts;
  for (std::size_t start = 0; start <= text.size();) {
    std::string_view part = text.substr(start, text.find(separator, start) - start);
    start += part.size() + 1;
    part.remove_prefix(std::min(part.size(), part.find_first_not_of(kWhiteSpace)));
    parts.push_back(part.substr(0, part.find_last_not_of(kWhiteSpace) + 1));
  }
  return parts;
}

}  // namespace vento
