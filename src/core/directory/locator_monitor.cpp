#include "directory/locator_monitor.hpp"

namespace vento {
namespace {

/// `entries` is sorted by prefix, so the longest match is the last one that does not follow `locator`.
bool has_next_hop(const std::vector<KernelTable::Entry>& entries, const Ipv6Prefix& locator) {
  const auto end = std::ranges::upper_bound(
      entries, locator, {}, [](const KernelTable::Entry& entry) { return entry.route.prefix; });
  const auto match =
      std::find_if(std::reverse_iterator(end), entries.rend(),
                   [&](const KernelTable::Entry& entry) { return entry.route.prefix.contains(locator); });
  return match != entries.rend() && kLocatorSpace.contains(match->route.prefix) &&
         match->route.interface_index != 0;
}

}  // namespace

void LocatorMonitor::handle_route_change() {
  if (!resolver_.is_empty()) next_check_ = std::min(next_check_, context_.now + kLocatorCheckInterval);
}

bool LocatorMonitor::is_premature(const LocatorRecord& record) const {
  const std::optional<Ipv6Address> locator = resolver_.find_locator(record.get_owner());
  if (!locator || locator == record.locator) return false;
  const std::vector<KernelTable::Entry> entries = kernel_table_.compute_routes();
  return has_next_hop(entries, {*locator, 128}) && !has_next_hop(entries, {record.locator, 128});
}

void LocatorMonitor::poll() {
  if (context_.now < next_check_) return;
  next_check_ = kNever;
  const std::vector<StableId> correspondents = resolver_.list_correspondents();
  if (correspondents.empty()) return;
  const std::vector<KernelTable::Entry> entries = kernel_table_.compute_routes();
  for (const StableId id : correspondents) {
    if (has_next_hop(entries, {*resolver_.find_locator(id), 128})) continue;
    resolver_.handle_unreachable_locator(id);
    next_check_ = context_.now + kLocatorCheckInterval;
  }
}

}  // namespace vento
