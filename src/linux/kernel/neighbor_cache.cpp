#include "kernel/neighbor_cache.hpp"

#include "kernel/interface_table.hpp"

namespace vento {

void KernelNeighborCache::apply_changes(const std::vector<NeighborEntryChange>& changes) {
  for (const auto& [index, address, mac_address] : changes) {
    if (mac_address) {
      entries_[{index, address}] = *mac_address;
    } else {
      entries_.erase({index, address});
    }
    rtnetlink_.queue_change(mac_address ? Change::kReplace : Change::kRemove,
                            NeighborEntry{index, address, mac_address});
  }
  rtnetlink_.commit_changes();
}

void KernelNeighborCache::reconcile_entries(bool removes_unknown) {
  // The dump walks a hash table that all network namespaces share, so it is skipped where possible.
  if (entries_.empty() && !removes_unknown) return;
  const auto installed = rtnetlink_.dump_entries<NeighborEntry>();
  if (!installed) return;
  auto missing = entries_;
  for (const NeighborEntry& entry : *installed) {
    if (!entry.mac_address) continue;
    const auto expected = missing.find({entry.interface_index, entry.address});
    if (expected != missing.end()) {
      if (expected->second == entry.mac_address) missing.erase(expected);
    } else if (removes_unknown && kDaemonLinkLocalSpace.contains({entry.address, 128})) {
      rtnetlink_.queue_change(Change::kRemove, entry);
    }
  }
  for (const auto& [key, mac_address] : missing) {
    rtnetlink_.queue_change(Change::kReplace, NeighborEntry{key.first, key.second, mac_address});
  }
  rtnetlink_.commit_changes();
}

}  // namespace vento
