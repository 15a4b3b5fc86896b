#include "kernel/neighbor_cache.hpp"

#include <algorithm>

#include "kernel/interface_table.hpp"

namespace vento {
namespace {

/// Longer than a withdrawn route stays. A packet on a route without the entry would wait 3 s for neighbor
/// discovery, and TCP does not retransmit a segment that is still queued in its own host.
constexpr Duration kEntryRemovalDelay = 6s;
constexpr std::size_t kMaxDelayedRemovals = 4096;

}  // namespace

void KernelNeighborCache::apply_changes(Instant now, const std::vector<NeighborEntryChange>& changes) {
  for (const auto& [index, address, mac_address] : changes) {
    if (mac_address) {
      entries_[{index, address}] = *mac_address;
      removal_times_.erase({index, address});
    } else {
      entries_.erase({index, address});
      if (removal_times_.size() < kMaxDelayedRemovals) {
        removal_times_[{index, address}] = now + kEntryRemovalDelay;
        next_removal_time_ = std::min(next_removal_time_, now + kEntryRemovalDelay);
        continue;
      }
    }
    rtnetlink_.queue_change(mac_address ? Change::kReplace : Change::kRemove,
                            NeighborEntry{index, address, mac_address});
  }
  rtnetlink_.commit_changes();
}

void KernelNeighborCache::poll(Instant now) {
  if (now < next_removal_time_) return;
  next_removal_time_ = kNever;
  for (const auto& [key, removal_time] : removal_times_) {
    if (removal_time <= now) {
      rtnetlink_.queue_change(Change::kRemove, NeighborEntry{key.first, key.second, std::nullopt});
    } else {
      next_removal_time_ = std::min(next_removal_time_, removal_time);
    }
  }
  std::erase_if(removal_times_, [&](const auto& entry) { return entry.second <= now; });
  rtnetlink_.commit_changes();
}

void KernelNeighborCache::reconcile_entries(bool removes_unknown) {
  // The dump walks a hash table that all network namespaces share, so it is skipped where possible.
  if (entries_.empty() && !removes_unknown) return;
  const auto installed = rtnetlink_.dump_entries<NeighborEntry>();
  if (!installed) return;
  auto missing = entries_;
  for (const NeighborEntry& entry : *installed) {
    if (!entry.mac_address || removal_times_.contains({entry.interface_index, entry.address})) continue;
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
