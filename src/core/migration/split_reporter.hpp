// Tells the nodes that a split is about to renumber which link was lost, so that they can log it.
// Nothing else depends on these notices, so they have the lowest priority and are not repeated.
#pragma once

#include "group/services.hpp"

namespace vento {

struct SplitNotice {
  static constexpr MessageType kType = MessageType::kSplitNotice;

  LinkName link = 0;
  /// The receiver passes the notice on to the children of this group, if it has this level.
  GroupId group = 0;
  std::uint8_t level = 0;

  VENTO_FIELDS(link, group, level)
};

class SplitReporter {
 public:
  /// Writes DaemonState::split_link and its expiry.
  SplitReporter(const Services& services, DaemonState& daemon);

  /// Call while the group set has the summary of `neighbor`.
  void record_loss(NeighborId neighbor, NodeId neighbor_id);
  void poll();

 private:
  struct Loss {
    LinkName link = 0;
    Instant time{};
    /// Those of the neighbor.
    std::vector<GroupId> groups;
  };

  void handle_notice(const SplitNotice& notice);

  Context& context_;
  DaemonState& daemon_;
  const GroupSet& groups_;
  Relay& relay_;
  std::optional<Loss> loss_;
  ConditionTimer failure_timer_;
};

}  // namespace vento
