// Founds at once the groups that the waiting neighbors of a node need, and offers each neighbor one of them.
//
// Otherwise all would ask the same group, and each division would move nodes that have only just joined. The
// neighbors are the leaves of a hub, and the children in the tree of the founder election, each of which
// stands for its subtree. See SlotDemand. A plan only selects the groups to ask, so a wrong one costs a
// division.
#pragma once

#include "placement/sibling_founder.hpp"

namespace vento {

class PlannerHost : public SiblingHost {
 public:
  /// Gives `root` a parent. Returns false unless this node coordinates it.
  virtual bool add_parent_level(GroupId root) = 0;
  /// Returns whether this node coordinates `group`, and its crash would end the committee.
  [[nodiscard]] virtual bool lacks_voters(GroupId group) const = 0;
};

class JoinPlanner {
 public:
  JoinPlanner(const Services& services, PlannerHost& host)
      : context_(services.context),
        daemon_(services.daemon),
        groups_(services.groups),
        backlog_(services.groups.get_join_backlog()),
        host_(host) {}

  /// Continues the plan of the neighbor `upstream`, which has offered a group of `level`. Above level 1, this
  /// node founds the groups between that one and itself.
  void accept_offer(const JoinOffer& offer, int level, Incarnation upstream);
  /// Returns whether this node has to wait for a level-1 group of the plan.
  [[nodiscard]] bool is_founding() const { return own_index_.has_value(); }
  /// Returns that group once it can be joined, and otherwise 0.
  GroupId take_own_group();
  /// Returns whether enough leaves wait to get a group of their own.
  [[nodiscard]] bool has_group_of_leaves() const;
  void poll();

 private:
  struct PlannedGroup {
    int level = 0;
    std::size_t parent_index = 0;
    /// 0 until the group is founded.
    GroupId id = 0;
    /// The slots that are held or assigned.
    std::uint32_t used_slot_count = 0;
    bool is_placed = false;
    /// They get their offers once the group is placed.
    std::vector<NeighborId> neighbors;
    std::size_t offer_count = 0;
    Instant first_offer_time = kNever;
  };

  /// Returns whether the waiting neighbors need a further group, and are enough for one.
  [[nodiscard]] bool needs_plan(const Membership& own_group) const;
  void begin_plan();
  void end_plan();
  /// Returns false if this node is no longer in a group that the plan relies on.
  bool update_own_groups(const Ancestry& ancestry);
  /// Returns whether the waiting neighbors need a level above `root`, which this node is adding.
  bool add_level(const Membership& root);
  /// Adds the neighbors without a group to `demand_`, and assigns each one.
  void assign_neighbors();
  /// Returns the index of a group of `level` with enough slots for `counts` in it and above it, and uses
  /// them.
  std::size_t assign_slots(int level, std::vector<std::uint32_t> counts);
  [[nodiscard]] bool has_slots(std::size_t index, std::span<const std::uint32_t> counts) const;
  /// Returns false if a group has got no slot.
  bool place_groups();
  /// Returns the ID of the placed group at `index`, or that of the root if there is no group of its level.
  [[nodiscard]] GroupId find_destination(std::size_t index) const;
  /// Returns whether the first leaves of the group at `index` are still to become its voters.
  [[nodiscard]] bool is_awaiting_voters(std::size_t index) const;
  void make_offers();

  Context& context_;
  const DaemonState& daemon_;
  GroupSet& groups_;
  JoinBacklog& backlog_;
  PlannerHost& host_;
  /// Empty without a plan. The first kTopLevel stand for the groups of this node that the plan has not
  /// founded. Each other one follows its parent.
  std::vector<PlannedGroup> plan_;
  /// This node and the neighbors that have been assigned.
  SlotDemand demand_;
  /// The plan founds groups up to this level, and relies on the free slots of those above it.
  int founded_level_ = 0;
  /// SlotDemand::get_group_size for each level up to `founded_level_`.
  std::array<std::uint32_t, kTopLevel + 1> group_sizes_{};
  /// Empty if the plan begins at this node.
  JoinOffer accepted_offer_;
  Incarnation upstream_ = 0;
  /// The level-1 group that this node is going to join.
  std::optional<std::size_t> own_index_;
  NetworkId network_id_ = 0;
  /// That of the first of a series of plans, so that the leaves do not wait for each in turn.
  Instant start_time_ = Instant::min();
  /// After a failure, the neighbors join without offers until this time.
  Instant retry_time_{};
};

}  // namespace vento
