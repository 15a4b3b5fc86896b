#include "sim/model_kernel.hpp"

#include <algorithm>
#include <utility>

namespace vento::sim {

void ModelKernel::replace_route(const KernelRoute& route) {
  const auto position = std::ranges::lower_bound(routes_, route.prefix, {}, &KernelRoute::prefix);
  if (position == routes_.end() || position->prefix != route.prefix) {
    routes_.insert(position, route);
  } else if (std::exchange(*position, route) == route) {
    return;
  }
  recorder_.record_entry(RouteEntry{node_, route.prefix, true, route.interface_index});
}

void ModelKernel::remove_route(const Ipv6Prefix& prefix) {
  const auto position = std::ranges::lower_bound(routes_, prefix, {}, &KernelRoute::prefix);
  if (position == routes_.end() || position->prefix != prefix) return;
  routes_.erase(position);
  recorder_.record_entry(RouteEntry{node_, prefix, false, 0});
}

InterfaceIndex ModelKernel::find_output_interface(const Ipv6Address& destination) const {
  // Matching prefixes are nested, so they sort by length, and all of them precede the host prefix.
  const Ipv6Prefix host_prefix{destination, 128};
  auto position = std::ranges::upper_bound(routes_, host_prefix, {}, &KernelRoute::prefix);
  while (position != routes_.begin()) {
    --position;
    // A default route does not apply to locators.
    if (position->prefix.length > 0 && position->prefix.contains(host_prefix))
      return position->interface_index;
  }
  return 0;
}

InterfaceIndex ModelKernel::find_default_interface() const {
  return !routes_.empty() && routes_.front().prefix.length == 0 ? routes_.front().interface_index : 0;
}

void ModelKernel::set_locators(Instant now, std::vector<Locator> locators) {
  std::erase_if(locators, [&](const Locator& locator) { return locator.deadline <= now; });
  const std::vector<Locator> previous_locators = std::exchange(locators_, std::move(locators));
  for (const Locator& locator : locators_) {
    const auto previous = std::ranges::find(previous_locators, locator.address, &Locator::address);
    const bool is_new = previous == previous_locators.end();
    // An inherited locator has no group IDs until the daemon reclaims it.
    if (locator.group_ids != GroupIds{} && (is_new || previous->group_ids != locator.group_ids)) {
      recorder_.record_entry(GroupsEntry{node_, locator.address, locator.group_ids});
    }
    if (is_new || previous->preferred != locator.preferred) {
      recorder_.record_entry(AddressEntry{node_, locator.address, true, locator.preferred});
    }
  }
  for (const Locator& locator : previous_locators) {
    if (!has_address(locator.address))
      recorder_.record_entry(AddressEntry{node_, locator.address, false, false});
  }
}

void ModelKernel::clear_group_ids() {
  for (Locator& locator : locators_) locator.group_ids = {};
}

Instant ModelKernel::get_next_expiry() const {
  return locators_.empty() ? kNever : std::ranges::min(locators_, {}, &Locator::deadline).deadline;
}

bool ModelKernel::has_address(const Ipv6Address& address) const {
  return std::ranges::find(locators_, address, &Locator::address) != locators_.end();
}

void ModelKernel::clear_state() {
  routes_.clear();
  routes_.shrink_to_fit();
  locators_.clear();
}

}  // namespace vento::sim
