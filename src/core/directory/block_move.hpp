// The statement "prefix P is now Q" about a group that moves as a whole. Its members keep their positions, so
// each derives the statement from its own two locators. No message carries it.
#pragma once

#include <algorithm>

#include "address/prefix.hpp"

namespace vento {

struct BlockMove {
  GroupId group = 0;
  Ipv6Prefix old_prefix;
  Ipv6Prefix new_prefix;

  [[nodiscard]] bool contains(const Ipv6Address& locator) const {
    return old_prefix.contains({locator, 128});
  }
  /// Returns `locator` itself if it is outside the old prefix.
  [[nodiscard]] Ipv6Address translate_locator(Ipv6Address locator) const {
    if (contains(locator)) std::copy_n(new_prefix.address.begin(), new_prefix.length / 8, locator.begin());
    return locator;
  }
};

}  // namespace vento
