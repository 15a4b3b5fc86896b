// Holds back the routes that a merge does not need yet. Their floods would keep each hub from its waves.
//
//   - Two large networks that both have gateways exchange the routes to those only after the move.
//   - The members of a merging group get the routes of its new ancestors with the view of the switch. Until
//     then, the route to the destination's network carries their packets.
#pragma once

#include "group/group_set.hpp"

namespace vento {

class MergeDeferral {
 public:
  /// `own_summary` is what this node currently tells its neighbors.
  MergeDeferral(Context& context, LinkLayer& links, GroupSet& groups, const NodeSummary& own_summary)
      : context_(context), links_(links), groups_(groups), own_summary_(own_summary) {}

  /// Call before the first message to `neighbor`. Over a slow link, it waits for that of the neighbor.
  void add_neighbor(NeighborId neighbor);
  void remove_neighbor(NeighborId neighbor);
  /// Call for each summary. `has_gateways` is the neighbor's result of has_deferred_gateways.
  void handle_summary(NeighborId neighbor, NetworkId network, bool has_gateways);
  /// Call after the last pass.
  void poll();
  /// Returns whether `neighbor` gets no routes of `group` now. If so, a transmission is requested later.
  bool defer_routes(NeighborId neighbor, const Membership& group);
  /// Returns whether routes for `neighbor` have been deferred since the last call.
  bool take_deferred_routes(NeighborId neighbor) { return waiting_neighbors_.erase(neighbor) > 0; }
  [[nodiscard]] bool has_deferred_gateways(NeighborId neighbor) const;

 private:
  struct Border {
    Instant end_time;
    bool has_summary = false;
  };

  Context& context_;
  LinkLayer& links_;
  GroupSet& groups_;
  const NodeSummary& own_summary_;
  /// The neighbors that get no routes to gateways.
  NeighborMap<Border> borders_;
  /// The group that has announced a merge, or 0.
  GroupId mover_ = 0;
  Instant end_time_{};
  NeighborSet waiting_neighbors_;
  bool is_deferring_ = false;
};

}  // namespace vento
