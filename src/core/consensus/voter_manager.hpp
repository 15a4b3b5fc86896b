// The coordinator's maintenance of its committee: it replaces dead and departing voters, moves voters towards
// the center of the group, and hands the coordinator role over. One voter changes per committed round.
#pragma once

#include <functional>

#include "consensus/committee_member.hpp"
#include "consensus/invitation_timeout.hpp"
#include "consensus/rebalance_timer.hpp"

namespace vento {

class VoterManager {
 public:
  struct Child {
    std::uint64_t node_count = 0;
    /// The path by which its last request came, or empty. It reaches past the border that the map shows.
    Path request_path;
  };
  /// Returns the children of the group or of one below it, or none if this node has no copy of its table.
  using ChildFunction = std::function<std::map<Position, Child>(GroupId)>;

  VoterManager(Context& context, const GroupSet& groups, CommitteeMember& member, ChildFunction list_children)
      : context_(context),
        groups_(groups),
        member_(member),
        replica_(member.get_replica()),
        list_children_(std::move(list_children)) {}

  /// Requires a committed replica, and may start a round or end this node's leadership.
  /// A hand-over waits for `hand_over_delay`, which grows with the work that it would lose.
  /// A `voter_limit` below kMaxVoters also keeps the working voters where they are.
  void poll(const Membership& group, Duration hand_over_delay, std::size_t voter_limit = kMaxVoters);
  /// Returns whether no other node could replace this node on the committee.
  [[nodiscard]] bool is_irreplaceable() const { return !needs_selection_ && selected_paths_.empty(); }
  /// Returns whether the hand-over of a departing coordinator is overdue, and the successor lacks the latest
  /// round.
  [[nodiscard]] bool is_successor_lagging() const;

 private:
  /// A vertex at which the path to a child ends.
  struct Endpoint {
    /// Of the highest group that has such a child; 0 for other vertices.
    int level = 0;
    std::uint32_t cost = 0;
    bool is_suspect = false;
  };

  void update_selection(const Membership& group);
  void select_committee(const Membership& group, bool keeps_incumbents);
  void add_children(const Membership& group, std::uint64_t total_weight, PathTree& tree,
                    std::map<std::size_t, Endpoint>& endpoints) const;
  void apply_selection(const Membership& group, bool may_hand_over);
  /// Returns the voter that is the next to leave the committee, or 0.
  [[nodiscard]] Incarnation select_removal(const RouteScope& routes) const;
  /// Returns whether the committee would tolerate as many failures with one voter fewer.
  [[nodiscard]] bool has_surplus_voter() const;
  void dismiss_former_voters(const RouteScope& routes);
  /// Returns whether `node` has a route as a voter. A suspect one counts only until its exclusion.
  [[nodiscard]] bool has_voter_route(const RouteScope& routes, Incarnation node) const;
  [[nodiscard]] bool is_deputy_available(const Membership& group) const;
  [[nodiscard]] bool is_selected(Incarnation node) const;
  [[nodiscard]] Incarnation get_node(const Path& path) const {
    return path.empty() ? context_.self : path.back();
  }

  Context& context_;
  const GroupSet& groups_;
  CommitteeMember& member_;
  Replica& replica_;
  ChildFunction list_children_;
  /// The paths to the intended voters; the first is the intended coordinator.
  std::vector<Path> selected_paths_;
  /// Nodes that declined or did not answer, until the time given.
  std::map<Incarnation, Instant> excluded_nodes_;
  Backoff exclusion_time_{kMinExclusionTime, kMaxExclusionTime, 4};
  std::map<Incarnation, ConditionTimer> absence_timers_;
  std::vector<Incarnation> learners_;
  std::uint64_t route_version_ = 0;
  InvitationTimeout invitation_timeout_;
  RebalanceTimer rebalance_timer_;
  ConditionTimer hand_over_timer_;
  Instant next_selection_{};
  Instant next_dismissal_{};
  std::size_t voter_limit_ = kMaxVoters;
  bool needs_selection_ = true;
};

}  // namespace vento
