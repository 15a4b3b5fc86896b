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

void KernelNeighborCache::adopt_entries(Instant removal_time) {
  for (const NeighborEntry& entry :
       rtnetlink_.dump_entries<NeighborEntry>().value_or(std::vector<NeighborEntry>{})) {
    if (entry.mac_address && kDaemonLinkLocalSpace.contains({entry.address, 128}))
      former_entries_[{entry.interface_index, entry.address}] = {*entry.mac_address, removal_time};
  }
  if (!former_entries_.empty()) next_removal_time_ = removal_time;
  ++version_;
}

std::vector<std::pair<InterfaceIndex, MacAddress>> KernelNeighborCache::list_mac_addresses() const {
  std::vector<std::pair<InterfaceIndex, MacAddress>> addresses;
  addresses.reserve(entries_.size() + former_entries_.size());
  for (const auto& [key, mac_address] : entries_) {
    if (!untrusted_keys_.contains(key)) addresses.emplace_back(key.first, mac_address);
  }
  for (const auto& [key, entry] : former_entries_) addresses.emplace_back(key.first, entry.mac_address);
  return addresses;
}

void KernelNeighborCache::apply_changes(Instant now, const std::vector<NeighborEntryChange>& changes) {
  version_ += changes.size();
  for (const auto& [index, address, mac_address, trust] : changes) {
    const bool was_untrusted = untrusted_keys_.erase({index, address}) != 0;
    if (mac_address) {
      entries_[{index, address}] = *mac_address;
      if (trust != EntryTrust::kTrusted) untrusted_keys_.emplace(index, address);
      if (trust != EntryTrust::kUnproven) former_entries_.erase({index, address});
    } else {
      const auto entry = entries_.extract({index, address});
      if (!entry) continue;
      if (former_entries_.size() < kMaxDelayedRemovals && !was_untrusted && trust != EntryTrust::kExcluded) {
        former_entries_[{index, address}] = {entry.mapped(), now + kEntryRemovalDelay};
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
  for (const auto& [key, entry] : former_entries_) {
    if (entry.removal_time > now) {
      next_removal_time_ = std::min(next_removal_time_, entry.removal_time);
    } else if (!entries_.contains(key)) {
      rtnetlink_.queue_change(Change::kRemove, NeighborEntry{key.first, key.second, std::nullopt});
    }
  }
  version_ +=
      std::erase_if(former_entries_, [&](const auto& item) { return item.second.removal_time <= now; });
  rtnetlink_.commit_changes();
}

void KernelNeighborCache::reconcile_entries(bool removes_unknown) {
  // The dump walks a hash table that all network namespaces share, so it is skipped where possible.
  if (entries_.empty() && !removes_unknown) return;
  const auto installed = rtnetlink_.dump_entries<NeighborEntry>();
  if (!installed) return;
  auto missing = entries_;
  for (const NeighborEntry& entry : *installed) {
    if (!entry.mac_address || former_entries_.contains({entry.interface_index, entry.address})) continue;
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
