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

  /// Returns whether a wave since the last reset has confirmed each group from `destination` upwards that has
  /// GroupView::is_unconfirmed.
  bool poll(GroupId destination);
  void reset() { waves_by_group_.clear(); }

 private:
  const GroupSet& groups_;
  Waves& waves_;
  /// 0 for a confirmed group.
  std::map<GroupId, WaveId> waves_by_group_;
};

}  // namespace vento
