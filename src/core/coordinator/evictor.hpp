// Ends the split of a group that only detours hold together (see DetourBuilder). A census finds the parts.
// The largest stays, and the children in every other part move to the group of the nearest node of a detour.
#pragma once

#include <map>
#include <vector>

#include "migration/detour_builder.hpp"
#include "placement/slot_table.hpp"

namespace vento {

/// Returns the children outside the largest of `parts`, or all if the largest is uncertain. Until the split's
/// `age` is kSpanningChildTimeout, a child that also lies in the largest part evicts its own smaller parts
/// instead. A part that has only newcomers stays.
PositionSet select_evictions(Incarnation coordinator, const std::vector<CensusPart>& parts, Duration age);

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
  [[nodiscard]] bool is_idle() const { return detour_nodes_.empty(); }

 private:
  enum class State : std::uint8_t {
    kWaiting,     ///< For a notice, or for the time of the next census.
    kCounting,    ///< A census is in progress.
    kConfirming,  ///< One part remains. A second census shows whether that needs the nodes that have left.
  };

  /// The sender of a DetourNotice.
  struct DetourNode {
    GroupId destination = 0;
    Path path;
    Instant split_time{};
    Instant expiry{};
    bool is_precaution = false;

    /// The node was a member when the latest census began.
    bool is_examined = false;
  };

  void start_census();
  void apply_census(State state, const std::vector<CensusPart>& parts);
  void order_eviction(const Slot& slot);
  void send_replies(bool is_split);

  Context& context_;
  Waves& waves_;
  Relay& relay_;
  const Membership& group_;
  const SlotTable& table_;
  std::map<Incarnation, DetourNode> detour_nodes_;

  State state_ = State::kWaiting;
  /// The time that the latest census refers to.
  Instant split_time_{};
  /// An examined node knows that the group was split.
  bool has_detour_ = false;
  WaveId wave_ = 0;
  Instant next_census_{};
};

}  // namespace vento
