// Permanent entries in the kernel's neighbor cache, so that unicast never waits for multicast neighbor
// discovery.
#pragma once

#include <map>

#include "kernel/rtnetlink.hpp"

namespace vento {

class KernelNeighborCache {
 public:
  explicit KernelNeighborCache(Rtnetlink& rtnetlink) : rtnetlink_(rtnetlink) {}

  void apply_changes(const std::vector<NeighborEntryChange>& changes);
  /// Restores missing entries. `removes_unknown` also removes those that a previous daemon left.
  void reconcile_entries(bool removes_unknown);

  [[nodiscard]] bool has_entry(const NeighborEntry& entry) const {
    return entries_.contains({entry.interface_index, entry.address});
  }

 private:
  Rtnetlink& rtnetlink_;
  std::map<std::pair<InterfaceIndex, Ipv6Address>, MacAddress> entries_;
};

}  // namespace vento
