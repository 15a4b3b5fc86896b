// Report fields about renumbering and migration paths after time 0.
#pragma once

#include "check/check_context.hpp"

namespace vento {

struct Renumbering {
  PrefixKey before;
  PrefixKey after;
};

class MigrationMetrics {
 public:
  explicit MigrationMetrics(const CheckContext& context)
      : context_(context), nodes_(context.mesh.get_node_count()) {}

  /// Must follow a change to the locators of `node`.
  void update_node(NodeIndex node);
  void add_event(const EventEntry& event);
  void finish_run(Report& report) const;

 private:
  struct NodeState {
    std::optional<Renumbering> first_network_change;
    std::optional<PrefixKey> last_locator;
    std::size_t change_count = 0;
  };

  /// Returns null if no node changed its network ID.
  [[nodiscard]] Report evaluate_block_moves() const;

  CheckContext context_;
  std::vector<NodeState> nodes_;
  std::size_t path_count_ = 0;
  std::int64_t max_path_length_ = 0;
  std::size_t conflict_count_ = 0;
};

}  // namespace vento
