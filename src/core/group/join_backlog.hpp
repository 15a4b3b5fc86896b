// The leaves that wait to enter the network of their hub.
//
// A leaf cannot tell a busy hub from a stalled join. If it timed out, it would found and publish a network,
// and give the hub more work. A hub with a backlog therefore runs that timeout for its leaves, and does not
// count the time in which it is late.
//
// JoinPlanner may also offer one group to each of them, and to each neighbor that has sent a SlotDemand, so
// that none asks a group that is full.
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
  /// With `is_stalled`, the wait of this node for its own slot no longer extends the backlog.
  void poll(std::size_t neighbor_count, NetworkId network_id, bool has_binding, bool is_stalled = false);

  /// Until the offers end, no waiting neighbor gets a joinable group except by add_offer.
  void begin_offers();
  /// Ends the wait of the neighbor with the largest demand, which must exist. It needs an offer afterwards.
  std::pair<NeighborId, SlotDemand> take_largest_demand();
  /// Has no effect if `neighbor` no longer needs an offer.
  void add_offer(NeighborId neighbor, GroupId group);
  void end_offers();
  /// The timeouts of the backlog and the offers count from `time`, unless there is progress before.
  void postpone_timeout(Instant time) {
    progress_time_ = std::max(time, progress_time_);
    offer_time_ = std::max(time, offer_time_);
  }
  /// Makes postponed timeouts count from now.
  void end_postponement() {
    progress_time_ = std::min(context_.now, progress_time_);
    offer_time_ = std::min(context_.now, offer_time_);
  }
  /// Sets JoinOffer::root_level of all offers.
  void set_root_level(int level) { root_level_ = static_cast<std::uint8_t>(level); }
  /// The next offers continue the plan of the whole tree of the founder election, if `is_covering`.
  void set_tree_coverage(bool is_covering) { covers_tree_ = is_covering; }
  /// Returns the neighbors for which find_offer has changed since the last call.
  NeighborSet take_changed_offers() { return std::exchange(changed_offers_, {}); }

  [[nodiscard]] bool is_active() const { return context_.has_join_backlog; }
  [[nodiscard]] bool makes_offers() const { return makes_offers_; }
  /// See NodeSummary::is_planned.
  [[nodiscard]] bool is_planned() const { return context_.now < plan_end_; }
  [[nodiscard]] bool is_arriving_leaf(NeighborId neighbor) const {
    return arriving_leaves_.contains(neighbor);
  }
  /// Returns how many leaves have an offer, and are not in this node's network yet.
  [[nodiscard]] std::size_t count_admitted_leaves() const { return admitted_leaves_.size(); }
  [[nodiscard]] std::uint8_t get_root_level() const { return root_level_; }
  [[nodiscard]] bool has_waiting_neighbors() const {
    return !unplaced_leaves_.empty() || !demanding_neighbors_.empty();
  }
  /// Returns the sum over the waiting neighbors.
  [[nodiscard]] SlotDemand get_demand() const;
  /// Returns the waiting leaves, which have no group with other nodes.
  [[nodiscard]] const NeighborSet& get_unplaced_leaves() const { return unplaced_leaves_; }
  /// Returns the only group that `neighbor` may join, 0 if it has to wait, or no value if it may join any.
  [[nodiscard]] std::optional<GroupId> find_offer(NeighborId neighbor) const;

 private:
  void add_waiting_neighbor(NeighborId neighbor, const NodeSummary& summary);
  void update_arrival(NeighborId neighbor, const NodeSummary& summary);

  Context& context_;
  const NeighborMap<NodeSummary>& summaries_;
  NetworkId network_id_ = 0;
  /// The neighbors that have not been in this node's network yet, and the leaves among them.
  NeighborSet arriving_neighbors_;
  NeighborSet arriving_leaves_;
  /// The arriving leaves that have had an offer.
  NeighborSet admitted_leaves_;
  NeighborSet unplaced_leaves_;
  /// The other waiting neighbors, whose summaries have a demand.
  NeighborSet demanding_neighbors_;
  /// The neighbors that take_largest_demand has returned, each with its offer or 0.
  NeighborMap<GroupId> offers_;
  NeighborSet changed_offers_;
  std::size_t waiting_count_ = 0;
  Instant progress_time_{};
  /// The latest time with at least kMinSize waiting neighbors.
  Instant large_time_ = Instant::min();
  /// When the offers last made progress.
  Instant offer_time_{};
  Instant plan_end_ = Instant::min();
  std::uint8_t root_level_ = 0;
  bool covers_tree_ = false;
  bool has_binding_ = false;
  bool makes_offers_ = false;
};

}  // namespace vento
