// The locators that a model kernel keeps because their removal has failed.
#pragma once

#include <set>

#include "address/kernel_state.hpp"
#include "sim/settings.hpp"

namespace vento::sim {

class FailedRemovals {
 public:
  /// Tries to remove each of `installed` that is not in `desired`. Returns the kernel's new locators:
  /// `desired`, followed by those whose removal has failed, without group IDs: the node has left those
  /// groups.
  std::vector<Locator> attempt_removals(Duration now, const std::vector<Locator>& installed,
                                        std::vector<Locator> desired, const Settings& settings,
                                        Random& random);
  [[nodiscard]] std::set<Ipv6Address> list_addresses() const;
  /// Returns the earliest time at which a retry succeeds, or Duration::max().
  [[nodiscard]] Duration get_next_retry() const;

 private:
  std::vector<std::pair<Duration, Ipv6Address>> retries_;
};

}  // namespace vento::sim
