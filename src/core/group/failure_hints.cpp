#include "group/failure_hints.hpp"

#include "group/group_set.hpp"

namespace vento {
namespace {

/// Ends a hint on a cycle that is slower than FailedLinks::kLifetime.
constexpr std::uint8_t kMaxHopCount = 32;
/// This many unrelated faults at once are more likely a stall, which further route changes would prolong.
constexpr std::size_t kMinStallFaultCount = 3;

}  // namespace

void FailureHints::report_failure(NeighborId neighbor) {
  const auto summary = groups_.get_summaries().find(neighbor);
  const NeighborInfo& info = links_.get_neighbor(neighbor);
  if (summary != groups_.get_summaries().end() && !summary->second.is_leaf && !info.is_restarting)
    handle_hint(neighbor, {.link = {context_.self, info.incarnation}, .is_early = info.is_late});
}

void FailureHints::handle_hint(NeighborId source, FailureHint hint) {
  if (!known_links_.add_link(context_.now, hint.link)) return;
  if (known_links_.count_faults() >= kMinStallFaultCount)
    links_.postpone_suspicions(context_.now + FailedLinks::kLifetime);
  bool has_path = groups_.get_global_routes().record_failure(hint.link);
  for (auto& [id, group] : groups_.get_memberships()) has_path |= group.routes.record_failure(hint.link);
  // One late link may have stalled. Two of one node show that the node has failed.
  const bool is_confirmed = !hint.is_early || known_links_.is_affected(context_.now, {hint.link.suspect});
  const bool is_forwarded = has_path && hint.hop_count++ < kMaxHopCount;

  std::erase_if(pending_hints_, [&](const PendingHint& pending) { return pending.expiry <= context_.now; });
  PendingHint& pending =
      pending_hints_.emplace_back(PendingHint{hint, context_.now + FailedLinks::kLifetime});
  for (const auto& [neighbor, summary] : groups_.get_summaries()) {
    if (links_.get_neighbor(neighbor).incarnation == hint.link.suspect) {
      if (neighbor != source || (hint.is_early && is_confirmed))
        links_.verify_neighbor(neighbor, is_confirmed);
    } else if (neighbor != source && is_forwarded && !summary.is_leaf && !links_.is_saturated(neighbor)) {
      pending.neighbors.insert(neighbor);
      links_.request_batched_transmission(neighbor);
    }
  }
}

std::vector<FailureHint> FailureHints::take_hints(NeighborId neighbor) {
  std::vector<FailureHint> hints;
  for (PendingHint& pending : pending_hints_) {
    if (pending.neighbors.erase(neighbor) > 0 && context_.now < pending.expiry) hints.push_back(pending.hint);
  }
  return hints;
}

}  // namespace vento
