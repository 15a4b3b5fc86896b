// Selects the one node among those booting together that founds a network.
//
// Booting nodes flood the lowest rank, and its owner founds a network once nothing new has appeared for a
// while. Where that network grows too slowly, distant nodes found further ones, which grow in parallel and
// merge. The cheapest paths to that owner form a tree, along which the nodes sum their SlotDemand.
#pragma once

#include "group/group_set.hpp"

namespace vento {

class FounderElection {
 public:
  FounderElection(Context& context, const GroupSet& groups, const LinkLayer& links)
      : context_(context), groups_(groups), links_(links) {}

  /// Call for each neighbor whose summary has arrived.
  void observe_neighbor(NeighborId neighbor);
  /// Returns whether this node has won, or has waited too long for the winner or its network.
  bool poll_election();
  /// Reports the demand of this node and its children to the upstream neighbor.
  void update_demand();
  void restart_timer() {
    quiet_timer_.reset();
    network_distance_ = SIZE_MAX;
  }
  void leave_election();

  [[nodiscard]] const BootState& get_boot_state() const { return boot_; }
  /// Returns the summary of the upstream neighbor, or null.
  [[nodiscard]] const NodeSummary* find_upstream() const;

 private:
  /// A path to the owner of a rank.
  struct Upstream {
    std::uint64_t rank = UINT64_MAX;
    std::uint32_t distance = 0;
    /// 0 if the path has ended.
    NeighborId neighbor = 0;
  };

  void observe_loss(NeighborId neighbor);
  /// Returns whether the tree is large, and its demand is still arriving.
  bool is_demand_growing();
  /// Updates `lossy_neighbors_`, and returns the number of the others.
  std::size_t count_neighbors();
  /// Returns whether the nearest of `networks` is far away and has not come much closer for a while.
  bool poll_distant_networks(const std::vector<const Route*>& networks);

  Context& context_;
  const GroupSet& groups_;
  const LinkLayer& links_;
  BootState boot_;
  /// The best path so far. It never gets worse, so the tree has no cycle.
  Upstream upstream_;
  Instant next_report_time_{};
  /// The node count of the tree when it last grew by a sixteenth, and the time of that.
  std::uint32_t tree_size_ = 0;
  Instant growth_time_{};
  /// The time from the start to the first poll, for which the host waits until an interface works.
  std::optional<Duration> interface_delay_;
  Duration startup_time_{};
  /// Without `lossy_neighbors_`.
  std::size_t neighbor_count_ = 0;
  /// A marginal link comes up late, and is about to go on standby.
  NeighborSet lossy_neighbors_;
  /// For how long the node has heard of no network, no new neighbor and no lower founder.
  ConditionTimer quiet_timer_;
  /// In hops. The node founds a network unless this distance halves by the deadline.
  std::size_t network_distance_ = SIZE_MAX;
  Instant approach_deadline_{};
};

}  // namespace vento
