// The locators that a daemon has requested. Like Linux, the model activates each new one after a delay.
#pragma once

#include <map>
#include <set>

#include "address/kernel_state.hpp"
#include "base/random.hpp"

namespace vento::sim {

class ActivationQueue {
 public:
  /// Replaces all locators. Each new one becomes active within `max_delay` of the simulated time `now`.
  void set_locators(Duration now, std::vector<Locator> locators, Duration max_delay, Random& random);
  /// Completes the activations that are due, and returns all active locators.
  std::vector<Locator> activate_locators(Duration now);

  [[nodiscard]] const std::vector<Locator>& get_locators() const { return locators_; }
  [[nodiscard]] std::set<Ipv6Address> list_pending_addresses() const;
  /// Returns Duration::max() if no activation is pending.
  [[nodiscard]] Duration get_next_activation() const;

 private:
  std::vector<Locator> locators_;
  std::map<Ipv6Address, Duration> activation_times_;
};

}  // namespace vento::sim
