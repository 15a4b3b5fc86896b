// A protocol event for the log and for `ventoctl watch`.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace vento {

struct Event {
  /// A string literal in snake_case.
  std::string_view kind;
  std::string detail;
  /// For "migration_path", the number of moves in the completed path.
  std::int64_t value = 0;
};

}  // namespace vento
