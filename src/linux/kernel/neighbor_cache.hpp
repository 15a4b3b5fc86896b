// Permanent entries in the kernel's neighbor cache, so that unicast never waits for multicast neighbor
// discovery.
#pragma once

#include <map>
#include <set>

#include "kernel/rtnetlink.hpp"

namespace vento {

class KernelNeighborCache {
 public:
  explicit KernelNeighborCache(Rtnetlink& rtnetlink) : rtnetlink_(rtnetlink) {}

  /// Keeps the entries of a previous daemon until `removal_time`, unless apply_changes repeats them.
  void adopt_entries(Instant removal_time);
  /// A removal takes effect in a later poll, once no route uses the entry.
  void apply_changes(Instant now, const std::vector<NeighborEntryChange>& changes);
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return next_removal_time_; }
  /// Restores missing entries. `removes_unknown` also removes those that a previous daemon left.
  void reconcile_entries(bool removes_unknown);

  /// Returns the interface and the MAC address of each trusted entry, also of those whose removal is delayed.
  [[nodiscard]] std::vector<std::pair<InterfaceIndex, MacAddress>> list_mac_addresses() const;
  /// Changes with the result of list_mac_addresses.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] bool has_entry(const NeighborEntry& entry) const {
    return entries_.contains({entry.interface_index, entry.address});
  }

 private:
  using EntryKey = std::pair<InterfaceIndex, Ipv6Address>;

  struct FormerEntry {
    MacAddress mac_address;
    Instant removal_time;
  };

  Rtnetlink& rtnetlink_;
  std::map<EntryKey, MacAddress> entries_;
  /// The keys of `entries_` without EntryTrust::kTrusted.
  std::set<EntryKey> untrusted_keys_;
  /// The entries of former neighbors, which are not restored.
  std::map<EntryKey, FormerEntry> former_entries_;
  std::uint64_t version_ = 0;
  Instant next_removal_time_ = kNever;
};

}  // namespace vento
