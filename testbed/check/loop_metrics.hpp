// How long forwarding loops last.
//
// A loop forms when one of its nodes changes a route. So each changed route is walked to every locator in
// its prefix (in a mesh of over 1,000 nodes, to one), and the first walk that loops is repeated whenever one
// of its nodes changes.
#pragma once

#include "check/check_context.hpp"
#include "check/reachability.hpp"

namespace vento {

class LoopMetrics {
 public:
  LoopMetrics(const CheckContext& context, const Reachability& reachability)
      : context_(context), reachability_(reachability) {}

  /// Adds a walk from `node` into `prefix` to the current step.
  void add_sample(NodeIndex node, PrefixKey prefix);
  /// Must be called for each change to the routes or locators of `node`.
  void invalidate_node(NodeIndex node);
  void finish_step();
  void finish_run(Report& report);

 private:
  struct Loop {
    Duration start{};
    NodeIndex source = 0;
    Reachability::Target target;
    /// The target and the nodes of the walk.
    std::vector<NodeIndex> nodes;
    bool is_invalidated = false;
    bool follows_fault = false;
    std::string description;
  };

  /// Returns false if the walk of `loop` no longer loops, or its ends are gone.
  bool repeat_walk(Loop& loop) const;
  /// Returns whether the walk from `source` to `target` loops, and tracks it unless that loop is known.
  bool open_loop(NodeIndex source, const Reachability::Target& target);
  void close_loop(const Loop& loop);

  CheckContext context_;
  const Reachability& reachability_;
  std::vector<std::pair<NodeIndex, PrefixKey>> step_samples_;
  std::vector<Loop> loops_;
  std::size_t loop_count_ = 0;
  Duration max_duration_{};
  Duration max_faultless_duration_{};
  Report longest_loop_;
};

}  // namespace vento
