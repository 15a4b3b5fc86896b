// Lets two large networks that both have gateways exchange the routes to those only after their merge. These
// routes would be most of the first message on a slow link, and their flood would keep each hub from the
// move.
#pragma once

#include "group/group_set.hpp"

namespace vento {

class GatewayDeferral {
 public:
  /// `own_summary` is what this node currently tells its neighbors.
  GatewayDeferral(Context& context, LinkLayer& links, GroupSet& groups, const NodeSummary& own_summary)
      : context_(context), links_(links), groups_(groups), own_summary_(own_summary) {}

  /// Call before the first message to `neighbor`. Over a slow link, it waits for that of the neighbor.
  void add_neighbor(NeighborId neighbor);
  void remove_neighbor(NeighborId neighbor) { borders_.erase(neighbor); }
  /// Call for each summary. `has_gateways` is the neighbor's result of has_deferred_gateways.
  void handle_summary(NeighborId neighbor, NetworkId network, bool has_gateways);
  void poll();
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
};

}  // namespace vento
