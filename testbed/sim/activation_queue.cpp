#include "sim/activation_queue.hpp"

#include <algorithm>

namespace vento::sim {

void ActivationQueue::set_locators(Duration now, std::vector<Locator> locators, Duration max_delay,
                                   Random& random) {
  std::erase_if(activation_times_, [&](const auto& entry) {
    return std::ranges::count(locators, entry.first, &Locator::address) == 0;
  });
  for (const Locator& locator : locators) {
    if (max_delay > Duration{} && std::ranges::count(locators_, locator.address, &Locator::address) == 0)
      activation_times_[locator.address] = now + Duration(random.draw_below(max_delay.count() + 1));
  }
  locators_ = std::move(locators);
}

std::vector<Locator> ActivationQueue::activate_locators(Duration now) {
  std::erase_if(activation_times_, [&](const auto& entry) { return entry.second <= now; });
  std::vector<Locator> active = locators_;
  std::erase_if(active, [&](const Locator& locator) { return activation_times_.contains(locator.address); });
  return active;
}

std::set<Ipv6Address> ActivationQueue::list_pending_addresses() const {
  std::set<Ipv6Address> addresses;
  for (const auto& [address, time] : activation_times_) addresses.insert(address);
  return addresses;
}

Duration ActivationQueue::get_next_activation() const {
  Duration next = Duration::max();
  for (const auto& [address, time] : activation_times_) next = std::min(next, time);
  return next;
}

}  // namespace vento::sim
