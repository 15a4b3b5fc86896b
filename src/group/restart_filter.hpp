// Decides which routes a restarted daemon may not install yet, so that the inherited ones keep forwarding.
#pragma once

#include "address/kernel_state.hpp"
#include "group/group_set.hpp"

namespace vento {

class RestartFilter {
 public:
  RestartFilter(Context& context, const LinkLayer& links, const GroupSet& groups,
                std::vector<KernelRoute> inherited_routes);

  /// Returns whether the state has changed.
  bool poll();
  [[nodiscard]] bool is_rejoining() const { return state_ == State::kRejoining; }
  [[nodiscard]] bool is_postponed(const KernelRoute& route) const;

 private:
  enum class State : std::uint8_t {
    /// The node is not back in all its groups. A route to one of them would lead to a member that still
    /// forwards through this node, so routes to groups wait.
    kRejoining,
    /// Neighbors that restarted too know only part of each group, so a route for an own group could hide an
    /// inherited route that still works.
    kLearning,
    kFinished,
  };

  bool has_rejoined();

  Context& context_;
  const LinkLayer& links_;
  const GroupSet& groups_;
  std::vector<KernelRoute> inherited_routes_;
  State state_;
  std::size_t neighbor_count_ = 0;
  ConditionTimer no_new_neighbor_timer_;
};

}  // namespace vento
