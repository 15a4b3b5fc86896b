// Why a holder moves. Orders and bindings carry it, and the log and ventoctl show it.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace vento {

enum class MoveReason : std::uint8_t {
  kJoin,
  kMigrationPath,
  kDivision,
  kCoalescing,
  kMerge,  ///< Also the repair of a split, where the holder's network has rank zero.
  kRedirect,
  kSplit,
  // Value 7 is reserved.
};

/// A later version may send a `reason` that this one does not know.
inline std::string_view get_reason_name(MoveReason reason) {
  constexpr std::array kNames{"join",  "migration path", "division", "coalescing",
                              "merge", "new top level",  "split"};
  const auto index = static_cast<std::size_t>(reason);
  return index < kNames.size() ? kNames[index] : "unknown";
}

}  // namespace vento
