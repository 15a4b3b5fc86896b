// Founds at once as many level-1 groups as the waiting leaves of a hub need, and offers each leaf one of
// them.
//
// Otherwise all leaves would ask the same group, and each division would move nodes that have only just
// joined.
#pragma once

#include "placement/sibling_founder.hpp"

namespace vento {

class LeafPlacer {
 public:
  LeafPlacer(const Services& services, SiblingHost& host)
      : context_(services.context), daemon_(services.daemon), groups_(services.groups), host_(host) {}

  void poll();

 private:
  struct OpenGroup {
    GroupId id = 0;
    /// The slots that are neither held nor offered.
    std::size_t free_slot_count = 0;
  };

  /// Returns whether the waiting leaves need a further group, and are enough for one.
  bool begin_offers(const Membership& own_group);
  void poll_pending_groups(const Membership& own_group);
  void found_groups();
  void make_offers();
  /// Returns the slots of a group that stay free for later joins, unless that takes a further group.
  [[nodiscard]] std::size_t get_spare_slot_count() const { return context_.get_capacity(1) / 8; }

  Context& context_;
  const DaemonState& daemon_;
  GroupSet& groups_;
  SiblingHost& host_;
  /// The new groups that have no slot in a parent yet.
  std::vector<GroupId> pending_groups_;
  std::vector<OpenGroup> open_groups_;
  bool is_placing_ = false;
  /// After a failure, the leaves join as other nodes do until this time.
  Instant retry_time_{};
};

}  // namespace vento
