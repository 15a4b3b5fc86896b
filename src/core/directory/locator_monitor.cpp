#include "directory/locator_monitor.hpp"

namespace vento {
namespace {

bool is_withdrawn(const ForwardingEntry& entry) { return entry.expiry != kNever && !entry.is_inherited; }

// The entries are sorted by prefix, so the longest match is the last one that does not follow `locator`.
const ForwardingEntry* find_locator_entry(const KernelTable& kernel_table, const Ipv6Address& locator) {
  const std::vector<ForwardingEntry>& entries = kernel_table.get_entries();
  const Ipv6Prefix prefix{locator, 128};
  const auto end = std::ranges::upper_bound(entries, prefix, {},
                                            [](const ForwardingEntry& entry) { return entry.route.prefix; });
  const auto match =
      std::find_if(std::reverse_iterator(end), entries.rend(), [&](const ForwardingEntry& entry) {
        return entry.route.prefix.contains(prefix) && !is_withdrawn(entry);
      });
  const bool has_next_hop = match != entries.rend() && kLocatorSpace.contains(match->route.prefix) &&
                            match->route.interface_index != 0;
  return has_next_hop ? &*match : nullptr;
}

}  // namespace

const KernelRoute* find_locator_route(const KernelTable& kernel_table, const Ipv6Address& locator) {
  const ForwardingEntry* entry = find_locator_entry(kernel_table, locator);
  return entry == nullptr ? nullptr : &entry->route;
}

bool LocatorMonitor::has_working_route(const Ipv6Address& locator) const {
  const ForwardingEntry* entry = find_locator_entry(kernel_table_, locator);
  return entry != nullptr && !entry->is_suspect;
}

void LocatorMonitor::handle_route_change() {
  if (!resolver_.is_empty()) next_check_ = std::min(next_check_, context_.now + kRouteSettlingTime);
}

void LocatorMonitor::handle_new_locator(StableId id) {
  unchecked_ids_.insert(id);
  handle_route_change();
}

bool LocatorMonitor::is_premature(const LocatorRecord& record) const {
  const std::optional<Ipv6Address> locator = resolver_.find_locator(record.get_owner());
  if (!locator || !has_next_hop(*locator) || has_next_hop(record.locator)) return false;
  // A leaf sends every packet to its neighbor, and learns the routes inside a network later than that.
  const NetworkId network = Prefix::from_ipv6({record.locator, 128}).value_or(Prefix{}).network_id;
  return groups_.get_summaries().size() != 1 ||
         groups_.get_global_routes().find_route({DestinationKind::kNetwork, network}) == nullptr;
}

void LocatorMonitor::poll() {
  if (context_.now < next_check_) return;
  next_check_ = kNever;
  std::vector<std::pair<Ipv6Prefix, bool>> routes;
  for (const ForwardingEntry& entry : kernel_table_.get_entries()) {
    if (!is_withdrawn(entry)) routes.emplace_back(entry.route.prefix, entry.route.interface_index != 0);
  }
  std::vector<StableId> ids(unchecked_ids_.begin(), unchecked_ids_.end());
  if (routes != checked_routes_) ids = resolver_.list_correspondents();
  checked_routes_ = std::move(routes);
  unchecked_ids_.clear();
  for (const StableId id : ids) {
    const std::optional<Ipv6Address> locator = resolver_.find_locator(id);
    if (!locator) continue;
    if (has_next_hop(*locator)) {
      resolver_.handle_routed_locator(id);
      continue;
    }
    resolver_.handle_unreachable_locator(id);
    handle_new_locator(id);
  }
}

}  // namespace vento
