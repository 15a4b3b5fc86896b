// Decides which routes a restarted daemon may not install yet, so that the inherited ones keep forwarding.
#pragma once

#include <set>

#include "address/kernel_state.hpp"
#include "group/group_set.hpp"

namespace vento {

/// Returns whether each next hop of the inherited `routes` is a neighbor again.
/// With `requires_carrier`, only those on an interface with a carrier count.
bool have_next_hops_returned(const LinkLayer& links, const GroupSet& groups,
                             std::span<const KernelRoute> routes, bool requires_carrier);

class RestartFilter {
 public:
  RestartFilter(Context& context, const LinkLayer& links, const GroupSet& groups,
                std::vector<KernelRoute> inherited_routes);

  /// Returns whether the result of another method may have changed.
  bool poll();
  [[nodiscard]] bool is_active() const { return state_ != State::kFinished; }
  [[nodiscard]] bool is_rejoining() const { return state_ == State::kRejoining; }
  /// Returns whether the node has yet to learn the routes of its former next hops. Until then it changes no
  /// kernel route and advertises none, and its neighbors use those of the previous daemon.
  bool poll_synchronization();
  /// Forgets the inherited routes through `next_hops`.
  void remove_next_hops(const std::set<PeerAddress>& next_hops);
  /// `origin` is the neighbor that originates `route`, or 0.
  [[nodiscard]] bool is_postponed(const KernelRoute& route, NeighborId origin) const;

 private:
  enum class State : std::uint8_t {
    kRejoining,  ///< The node may not be back in all its groups.
    kLearning,   ///< Neighbors that restarted too may know only part of each group.
    kFinished,
  };

  bool has_rejoined();
  /// Returns whether `prefix` is that of a sibling that this daemon has founded, or one to which `group` has
  /// moved since the previous daemon ran.
  [[nodiscard]] bool has_new_prefix(const Membership& group, const Ipv6Prefix& prefix) const;
  [[nodiscard]] bool has_all_routes(NeighborId neighbor, const NodeSummary& summary) const;

  Context& context_;
  const LinkLayer& links_;
  const GroupSet& groups_;
  std::vector<KernelRoute> inherited_routes_;
  State state_;
  std::size_t neighbor_count_ = 0;
  /// The peers in the groups that are not ready.
  std::set<NeighborId> pending_peers_;
  ConditionTimer no_new_neighbor_timer_;
  ConditionTimer contact_timer_;
};

}  // namespace vento
