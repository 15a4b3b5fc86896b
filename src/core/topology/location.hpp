// A position on the earth, with a resolution of about a meter.
#pragma once

#include "wire/codec.hpp"

namespace vento {

struct Location {
  static constexpr std::uint32_t kUnitsPerDegree = 100'000;

  /// From 90 degrees south, and from 180 degrees west.
  std::uint32_t latitude = 0;
  std::uint32_t longitude = 0;

  [[nodiscard]] bool is_valid() const {
    return latitude <= 180 * kUnitsPerDegree && longitude <= 360 * kUnitsPerDegree;
  }
  bool operator==(const Location&) const = default;
  VENTO_FIELDS(latitude, longitude)
};

}  // namespace vento
