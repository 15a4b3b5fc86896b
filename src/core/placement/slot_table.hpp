// The state of a group that its committee replicates.
#pragma once

#include "placement/messages.hpp"

namespace vento {

struct Slot {
  Position position = 0;
  HolderId holder = 0;
  GrantId grant = 0;
  /// The longest that the holder may still use, so that nodes with different settings agree on the expiry.
  std::uint32_t lease_seconds = 0;
  /// As last reported. Zero before the holder was first reachable, and after it left or was lost for long.
  NodeCounts counts;

  bool operator==(const Slot&) const = default;
  VENTO_FIELDS(position, holder, grant, lease_seconds, counts.reachable, counts.lost, counts.full_levels)
};

struct SlotTable {
  std::vector<Slot> slots;
  /// The group's own slots in its parents.
  HolderState holder;
  /// Positions are granted in rotation, so that a freed one is reused as late as possible.
  Position next_position = 0;
  bool is_closed = false;
  /// The longest lease that any coordinator of the group has known of. A successor may lack their views.
  std::uint32_t longest_lease_seconds = 0;
  /// After a large loss, the number of nodes before it, plus those counted as joiners since. Otherwise the
  /// most nodes that were present at the same time, or 0 unless lost nodes have returned.
  std::uint32_t baseline = 0;
  /// For how long the coordinators have been unable to prove a majority after a large loss.
  std::uint32_t hold_seconds = 0;
  /// The number of lost nodes despite which a count has proved a majority, or 0.
  std::uint32_t decided_lost_count = 0;
  /// See GroupView::rank_limit.
  std::uint32_t rank_limit = 0;

  /// Returns the first slot whose `member` equals `value`, or null.
  template <typename Value>
  Slot* find_slot(Value Slot::*member, Value value) {
    const auto slot = std::ranges::find(slots, value, member);
    return slot == slots.end() ? nullptr : &*slot;
  }

  bool operator==(const SlotTable&) const = default;
  VENTO_FIELDS(slots, holder, next_position, is_closed, longest_lease_seconds, baseline, hold_seconds,
               decided_lost_count, rank_limit)
};

inline std::uint32_t to_lease_seconds(Duration lease) {
  return static_cast<std::uint32_t>(std::chrono::ceil<std::chrono::seconds>(lease).count());
}

/// Returns the route to the holder of `slot`, or null.
inline const Route* find_holder_route(const Membership& group, const Slot& slot) {
  const Route* route = group.routes.find_route({DestinationKind::kChild, slot.position});
  return route != nullptr && route->value == slot.holder ? route : nullptr;
}

}  // namespace vento
