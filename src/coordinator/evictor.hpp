// Ends the split of a group that only detours hold together (see DetourBuilder). A census finds the parts.
// The largest stays, and the children in every other part move to the group of the nearest node of a detour.
#pragma once

#include <map>
#include <vector>

#include "migration/detour_builder.hpp"
#include "placement/slot_table.hpp"

namespace vento {

/// Returns the children that have no node in the largest of `parts`. The part of `coordinator` wins a tie.
/// A child that lies in several parts evicts its own smaller parts first. A part that has only newcomers
/// stays.
PositionSet select_evictions(Incarnation coordinator, const std::vector<CensusPart>& parts);

class Evictor {
 public:
  Evictor(const Services& services, const Membership& group, const SlotTable& table)
      : context_(services.context),
        waves_(services.waves),
        relay_(services.relay),
        group_(group),
        table_(table) {}

  void handle_notice(const DetourNotice& notice, const Path& return_path);
  void poll();

 private:
  /// The sender of a DetourNotice.
  struct DetourNode {
    GroupId destination = 0;
    Path path;
    Instant split_time{};
    Instant expiry{};
    /// The node was a member when the latest census began.
    bool is_examined = false;
  };

  void order_eviction(const Slot& slot);
  void send_replies(bool is_split);

  Context& context_;
  Waves& waves_;
  Relay& relay_;
  const Membership& group_;
  const SlotTable& table_;
  std::map<Incarnation, DetourNode> detour_nodes_;

  /// The time that the latest census refers to.
  Instant split_time_{};
  WaveId wave_ = 0;
  Instant next_census_{};
  /// The latest census has not completed, or has found a child to evict.
  bool may_be_split_ = false;
};

}  // namespace vento
