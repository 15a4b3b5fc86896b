// Splitting of lists and files that people type.
#pragma once

#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace vento {

/// Returns the parts of `text` between each `separator`, without surrounding white space.
inline std::vector<std::string> split_and_trim(std::string_view text, char separator) {
  std::vector<std::string> parts;
  boost::split(parts, text, [separator](char character) { return character == separator; });
  for (std::string& part : parts) boost::trim(part);
  return parts;
}

}  // namespace vento
