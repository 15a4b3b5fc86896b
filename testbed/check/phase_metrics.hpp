// `phases`: when the nodes finished each phase of a merge or a start.
//
// The *origin* is the last `link_up`. Without one, it is the first `start` of the last sequence of starts.
#pragma once

#include <array>

#include "check/check_context.hpp"

namespace vento {

class PhaseMetrics {
 public:
  explicit PhaseMetrics(const CheckContext& context)
      : context_(context), nodes_(context.mesh.get_node_count()) {}

  /// For an operation that has changed a node or a link.
  void record_operation(OperationKind kind);
  void add_route(NodeIndex node, PrefixKey prefix);
  /// Must follow a change to the state or locators of `node`.
  void update_node(NodeIndex node);
  void finish_run(Report& report) const;

 private:
  enum Phase : std::uint8_t { kRouted, kFirstLocator, kInstalled, kPreferred, kRemoved, kPhaseCount };

  struct NodeState {
    std::size_t locator_count = 0;
    std::optional<PrefixKey> preferred_locator;
    std::array<std::optional<Duration>, kPhaseCount> end_times;
  };

  [[nodiscard]] bool has_finished(const NodeState& state, std::size_t phase) const {
    return state.end_times.at(phase) >= origin_;
  }

  CheckContext context_;
  std::vector<NodeState> nodes_;
  Duration origin_{};
  bool has_link_up_ = false;
  bool is_starting_ = false;
};

}  // namespace vento
