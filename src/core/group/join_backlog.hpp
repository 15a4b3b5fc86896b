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

  explicit JoinBacklog(Context& context) : context_(context) {}

  void update_neighbor(NeighborId neighbor, const NodeSummary& summary);
  void remove_neighbor(NeighborId neighbor);
  /// `waiting_count` neighbors are leaves outside this node's network, or have sent no summary.
  void poll(std::size_t waiting_count, bool has_binding);

  /// Until the backlog ends, no leaf without a group gets a joinable one except by add_offer.
  void begin_offers() { makes_offers_ = true; }
  void add_offer(NeighborId neighbor, GroupId group);
  void end_offers();
  /// Returns the neighbors for which find_offer has changed since the last call.
  NeighborSet take_changed_offers() { return std::exchange(changed_offers_, {}); }

  [[nodiscard]] bool is_active() const { return is_active_; }
  [[nodiscard]] bool makes_offers() const { return makes_offers_; }
  /// Returns the leaves that have neither an offer nor a group with other nodes.
  [[nodiscard]] const NeighborSet& get_unplaced_leaves() const { return unplaced_leaves_; }
  /// Returns the only group that `neighbor` may join, 0 if it has to wait, or no value if it may join any.
  [[nodiscard]] std::optional<GroupId> find_offer(NeighborId neighbor) const;

 private:
  Context& context_;
  NeighborSet unplaced_leaves_;
  NeighborMap<GroupId> offers_;
  NeighborSet changed_offers_;
  std::size_t waiting_count_ = 0;
  Instant progress_time_{};
  /// From kMinSize waiting neighbors until there is none.
  bool has_waiting_leaves_ = false;
  bool is_active_ = false;
  bool makes_offers_ = false;
};

}  // namespace vento
