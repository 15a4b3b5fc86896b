// Starts merges and split repairs at a node that has a neighbor in a greater network.
//
// The node picks the largest of its groups that still works and is dense enough to keep, and orders that
// group's coordinator to move it next to the neighbor. The rule keeps no state: once a block has moved, the
// nodes behind it have a neighbor in a greater network in turn. Below a failed group, every network is
// greater.
#pragma once

#include "migration/join_target.hpp"
#include "migration/mover.hpp"
#include "placement/replacement_groups.hpp"

namespace vento {

class BorderWatch {
 public:
  /// `mover` is the node's own.
  BorderWatch(const Services& services, const LinkLayer& links, const Mover& mover, SiblingHost& host)
      : context_(services.context),
        daemon_(services.daemon),
        groups_(services.groups),
        relay_(services.relay),
        links_(links),
        mover_(mover),
        replacements_(services, host) {}

  void poll();

 private:
  /// Makes the nodes that route the previous network admit the new one, if it was left without a drain.
  void announce_missed_move();
  void publish_unmerged_network();
  /// Returns null if the node has to move alone.
  [[nodiscard]] const Membership* select_block(const Ancestry& ancestry, const JoinTarget& target) const;
  void order_move(const Ancestry& ancestry, const JoinTarget& target, bool is_slow);
  void update_link_levels(const Ancestry& ancestry);
  /// Returns the working groups of `ancestry` and all groups above them, lowest first.
  [[nodiscard]] std::vector<const Membership*> list_own_groups(const Ancestry& ancestry) const;
  /// Returns the highest level at which this side of the link to `target` needs a group of its own, or 0.
  [[nodiscard]] int select_replaced_level(const Ancestry& ancestry, const JoinTarget& target) const;
  /// Repairs this part through the slow link to `target`, which enters no group below its former level.
  void replace_groups(const Ancestry& ancestry, const JoinTarget& target);
  void send_move_order(const Membership* block, const JoinTarget& target, GroupId destination, Path path);

  Context& context_;
  const DaemonState& daemon_;
  GroupSet& groups_;
  Relay& relay_;
  const LinkLayer& links_;
  const Mover& mover_;
  ReplacementGroups replacements_;
  /// During a failure: the level of the lowest group that each neighbor shared with this node at its start.
  std::map<Incarnation, int> link_levels_;
  ConditionTimer failure_timer_;
  std::size_t working_level_count_ = 0;
  /// For how long this node has had a locator, and a neighbor outside its network.
  ConditionTimer border_timer_;
  /// The network of the preferred locator at the previous poll, or 0.
  NetworkId preferred_network_ = 0;
  /// The node count of this network has kept rising until shortly before growth_end_.
  NetworkId network_id_ = 0;
  std::uint32_t largest_node_count_ = 0;
  Instant growth_end_{};
  /// The holder and the network of the last order, and its path to the holder's coordinator.
  std::tuple<HolderId, NetworkId, Path> last_order_;
  RetryTimer retry_timer_;
};

}  // namespace vento
