// The leaves that wait to enter the network of their hub.
//
// A leaf cannot tell a busy hub from a stalled join. If it timed out, it would found and publish a network,
// and give the hub more work. A hub with a backlog therefore runs that timeout for its leaves, and does not
// count the time in which it is late. It may also offer each of them one group, so that none asks a group
// that is full.
#pragma once

#include "group/summary_index.hpp"

namespace vento {

class JoinBacklog {
 public:
  /// With fewer waiting neighbors, there is no backlog.
  static constexpr std::size_t kMinSize = 16;

  JoinBacklog(Context& context, const NeighborMap<NodeSummary>& summaries)
      : context_(context), summaries_(summaries) {}

  /// Call before `summary` is stored.
  void update_neighbor(NeighborId neighbor, const NodeSummary& summary);
  void remove_neighbor(NeighborId neighbor);
  /// `neighbor_count` includes the neighbors that have sent no summary. `network_id` is this node's, or 0.
  void poll(std::size_t neighbor_count, NetworkId network_id, bool has_binding);

  /// Until the backlog ends, no leaf without a group gets a joinable one except by add_offer.
  void begin_offers() { makes_offers_ = true; }
  void add_offer(NeighborId neighbor, GroupId group);
  void end_offers();
  /// Returns the neighbors for which find_offer has changed since the last call.
  NeighborSet take_changed_offers() { return std::exchange(changed_offers_, {}); }

  [[nodiscard]] bool is_active() const { return context_.has_join_backlog; }
  [[nodiscard]] bool makes_offers() const { return makes_offers_; }
  /// Returns the leaves that have neither an offer nor a group with other nodes.
  [[nodiscard]] const NeighborSet& get_unplaced_leaves() const { return unplaced_leaves_; }
  /// Returns the only group that `neighbor` may join, 0 if it has to wait, or no value if it may join any.
  [[nodiscard]] std::optional<GroupId> find_offer(NeighborId neighbor) const;

 private:
  void update_arrival(NeighborId neighbor, const NodeSummary& summary);

  Context& context_;
  const NeighborMap<NodeSummary>& summaries_;
  NetworkId network_id_ = 0;
  /// The neighbors that have not been in this node's network yet, and the leaves among them.
  NeighborSet arriving_neighbors_;
  NeighborSet arriving_leaves_;
  NeighborSet unplaced_leaves_;
  NeighborMap<GroupId> offers_;
  NeighborSet changed_offers_;
  std::size_t waiting_count_ = 0;
  Instant progress_time_{};
  /// The latest time with at least kMinSize waiting neighbors.
  Instant large_time_ = Instant::min();
  bool has_binding_ = false;
  bool makes_offers_ = false;
};

}  // namespace vento
