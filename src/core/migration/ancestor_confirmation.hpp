// Runs the Confirm that a mover's destination, or a group above it, has skipped.
//
// Such a group was founded for joiners that nobody could reach yet. A mover with a routed locator may select
// it too, and must not prefer a prefix whose route is still spreading.
#pragma once

#include "group/services.hpp"

namespace vento {

class AncestorConfirmation {
 public:
  explicit AncestorConfirmation(const Services& services)
      : groups_(services.groups), waves_(services.waves) {}

  /// Begins a move of `holder`. Without `is_routed`, it has no reachability to lose and needs no wave.
  void begin_move(HolderId holder, bool is_routed);
  /// Returns whether a wave of this move has confirmed each group with GroupView::is_unconfirmed, from
  /// `destination` up to the first that already contains the holder.
  bool poll(GroupId destination);

 private:
  const GroupSet& groups_;
  Waves& waves_;
  HolderId holder_ = 0;
  bool is_routed_ = false;
  /// 0 for a confirmed group.
  std::map<GroupId, WaveId> waves_by_group_;
};

}  // namespace vento
