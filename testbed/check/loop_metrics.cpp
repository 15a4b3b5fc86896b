#include "check/loop_metrics.hpp"

#include <algorithm>

namespace vento {
namespace {

constexpr std::size_t kMaxOpenLoopCount = 256;
/// The walks of a run grow with the square of the node count.
constexpr NodeIndex kMaxExactNodeCount = 1000;

}  // namespace

void LoopMetrics::add_sample(NodeIndex node, PrefixKey prefix) { step_samples_.emplace_back(node, prefix); }

void LoopMetrics::invalidate_node(NodeIndex node) {
  for (Loop& loop : loops_) loop.is_invalidated |= std::ranges::find(loop.nodes, node) != loop.nodes.end();
}

bool LoopMetrics::repeat_walk(Loop& loop) const {
  const MeshState& mesh = context_.mesh;
  if (!mesh.are_connected(loop.source, loop.target.holder) ||
      !mesh.get_kernel(loop.target.holder).is_inside(loop.target.address))
    return false;
  const Walk walk = mesh.walk_routes(loop.source, loop.target.address);
  if (walk.outcome != WalkOutcome::kLoop) return false;
  loop.is_invalidated = false;
  loop.nodes = {loop.target.holder};
  for (const DirectedLink hop : walk.hops) loop.nodes.push_back(hop.sender);
  return true;
}

bool LoopMetrics::open_loop(NodeIndex source, const Reachability::Target& target) {
  const auto& [mesh, clock, verdicts] = context_;
  Loop loop{clock.now, source, target};
  if (!repeat_walk(loop)) return false;
  const auto is_same_loop = [&](const Loop& other) {
    return other.target.address == target.address && std::ranges::count(other.nodes, source) > 0;
  };
  if (loops_.size() == kMaxOpenLoopCount || std::ranges::any_of(loops_, is_same_loop)) return true;
  loop.follows_fault = clock.now - mesh.get_last_fault_time(source) <= kSplitRepairLimit;
  loop.description = mesh.describe_walk(source, target.address);
  loops_.push_back(std::move(loop));
  return true;
}

void LoopMetrics::close_loop(const Loop& loop) {
  const Duration duration = context_.clock.now - loop.start;
  ++loop_count_;
  if (!loop.follows_fault) max_faultless_duration_ = std::max(max_faultless_duration_, duration);
  if (duration <= max_duration_) return;
  max_duration_ = duration;
  longest_loop_ = {{"t", to_seconds(loop.start)}, {"message", loop.description}};
}

void LoopMetrics::finish_step() {
  const auto& [mesh, clock, verdicts] = context_;
  for (auto loop = loops_.begin(); loop != loops_.end();) {
    const bool has_ended = (loop->is_invalidated || clock.last_change == clock.now) && !repeat_walk(*loop);
    if (has_ended) close_loop(*loop);
    loop = has_ended ? loops_.erase(loop) : std::next(loop);
  }
  std::ranges::sort(step_samples_);
  step_samples_.erase(std::unique(step_samples_.begin(), step_samples_.end()), step_samples_.end());
  for (const auto& [node, prefix] : step_samples_) {
    const auto* target = reachability_.find_target(mesh.get_component(node), prefix);
    while (target != nullptr && !open_loop(node, *target) && mesh.get_node_count() <= kMaxExactNodeCount)
      target = reachability_.find_next_target(*target, prefix);
  }
  step_samples_.clear();
}

void LoopMetrics::finish_run(Report& report) {
  for (const Loop& loop : loops_) close_loop(loop);
  report["loop_count"] = loop_count_;
  report["max_loop_s"] = to_seconds(max_duration_);
  report["max_faultless_loop_s"] = to_seconds(max_faultless_duration_);
  report["longest_loop"] = longest_loop_;
}

}  // namespace vento
