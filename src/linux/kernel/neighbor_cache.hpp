// Permanent entries in the kernel's neighbor cache, so that unicast never waits for multicast neighbor
// discovery.
#pragma once

#include <map>

#include "kernel/rtnetlink.hpp"

namespace vento {

class KernelNeighborCache {
 public:
  explicit KernelNeighborCache(Rtnetlink& rtnetlink) : rtnetlink_(rtnetlink) {}

  /// A removal takes effect in a later poll, once no route uses the entry.
  void apply_changes(Instant now, const std::vector<NeighborEntryChange>& changes);
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return next_removal_time_; }
  /// Restores missing entries. `removes_unknown` also removes those that a previous daemon left.
  void reconcile_entries(bool removes_unknown);

  [[nodiscard]] bool has_entry(const NeighborEntry& entry) const {
    return entries_.contains({entry.interface_index, entry.address});
  }

 private:
  using EntryKey = std::pair<InterfaceIndex, Ipv6Address>;

  Rtnetlink& rtnetlink_;
  std::map<EntryKey, MacAddress> entries_;
  /// The entries of former neighbors, which are not restored.
  std::map<EntryKey, Instant> removal_times_;
  Instant next_removal_time_ = kNever;
};

}  // namespace vento
