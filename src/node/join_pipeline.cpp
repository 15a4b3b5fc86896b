#include "node/join_pipeline.hpp"

#include "migration/join_target.hpp"

namespace vento {
namespace {

/// Leaves room in a relayed path for the hops from the first member to the coordinator.
constexpr std::size_t kMaxFollowers = 63;

}  // namespace

void JoinPipeline::start_join(GroupId group, Incarnation member) {
  follower_limit_ = context_.get_capacity(1) - 1;
  mover_.handle_order({MoveReason::kJoin, context_.self, 0, group}, {member});
}

bool JoinPipeline::follow_neighbor() {
  if (mover_.was_refused() || groups_.has_inherited_locators()) return false;
  for (const auto& [neighbor, summary] : groups_.get_summaries()) {
    const auto& join = summary.boot.pending_join;
    if (!join || contains(join->path, context_.self)) continue;
    const JoinTarget target = make_join_target(groups_, links_, neighbor);
    if (target.is_filled || is_bottleneck(groups_, links_, target)) continue;
    follower_limit_ = join->follower_limit;
    mover_.handle_order({MoveReason::kJoin, context_.self, 0, join->group, join->path}, {target.neighbor});
    return true;
  }
  return false;
}

std::optional<PendingJoin> JoinPipeline::get_pending_join() const {
  if (mover_.get_state() != Mover::State::kCommit || !groups_.get_own_state().bindings.empty() ||
      mover_.was_refused())
    return std::nullopt;
  std::size_t follower_count = 0;
  std::size_t branch_count = 0;
  for (const auto& [neighbor, summary] : groups_.get_summaries()) {
    if (summary.network.id != 0 || contains(mover_.get_path(), links_.get_neighbor(neighbor).incarnation))
      continue;
    ++follower_count;
    branch_count += summary.is_leaf ? 0 : 1;
  }
  const std::size_t limit = std::min(follower_limit_, kMaxFollowers);
  if (follower_count == 0 || follower_count > limit) return std::nullopt;
  return PendingJoin{
      mover_.get_destination(), mover_.get_path(),
      static_cast<std::uint16_t>((limit - follower_count) / std::max<std::size_t>(branch_count, 1))};
}

}  // namespace vento
