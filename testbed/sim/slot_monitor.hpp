// Detects a slot that is freed while a kernel has a locator under it, whether or not the slot is reused.
#pragma once

#include <map>

#include "check/record.hpp"

namespace vento::sim {

class SlotMonitor {
 public:
  /// `scenario` must outlive the monitor.
  explicit SlotMonitor(const Scenario& scenario) : scenario_(scenario) {}

  /// Entries must arrive in time order.
  void add_entry(const RecordEntry& entry);
  /// Returns a description of the first violation, or an empty string.
  [[nodiscard]] const std::string& get_violation() const { return violation_; }

 private:
  using SlotKey = std::pair<GroupId, Position>;
  using LocatorKey = std::pair<NodeIndex, Ipv6Address>;
  struct LocatorSlots {
    Duration record_time{};
    std::array<SlotKey, kTopLevel> slots;
  };
  /// The event of a round that frees a slot, or of a new coordinator, which may complete such a round.
  struct Commit {
    Duration time;
    EventEntry event;
  };

  void add_locator(Duration time, const GroupsEntry& entry);
  void remove_locator(LocatorKey locator);
  void check_commit(const Commit& commit);
  void check_free_slot(const Commit& commit, SlotKey slot);

  const Scenario& scenario_;
  /// A locator keeps its slots when a daemon inherits it, and when its removal fails.
  std::map<LocatorKey, LocatorSlots> slots_by_locator_;
  std::map<SlotKey, std::size_t> locator_counts_;
  /// Checked once the time advances, since the events of a poll are recorded before its kernel changes.
  std::vector<Commit> commits_;
  std::map<GroupId, std::uint64_t> latest_terms_;
  std::string violation_;
};

}  // namespace vento::sim
