#include "check/uniqueness_check.hpp"

#include <algorithm>

namespace vento {

UniquenessCheck::UniquenessCheck(const CheckContext& context, ConflictCallback on_conflict)
    : context_(context), on_conflict_(std::move(on_conflict)), node_claims_(context.mesh.get_node_count()) {}

void UniquenessCheck::update_node(NodeIndex node, Duration delay) {
  std::vector<Claim> claims;
  for (const auto& locator : context_.mesh.get_kernel(node).get_locators()) {
    claims.emplace_back(locator.address, node);
    for (int level = 1; level <= kTopLevel; ++level) {
      const GroupId group_id = locator.group_ids[level - 1];
      if (group_id != 0) claims.emplace_back(locator.address.get_ancestor(level), group_id);
    }
  }
  std::ranges::sort(claims);
  claims.erase(std::unique(claims.begin(), claims.end()), claims.end());
  for (const Claim& claim : node_claims_[node]) {
    if (!std::ranges::binary_search(claims, claim)) remove_claim(claim, delay);
  }
  for (const Claim& claim : claims) {
    if (!std::ranges::binary_search(node_claims_[node], claim)) add_claim(node, claim);
  }
  node_claims_[node] = std::move(claims);
}

std::vector<UniquenessCheck::Claim> UniquenessCheck::get_claims(PrefixKey prefix) const {
  std::vector<Claim> claims;
  for (auto entry = claimant_counts_.lower_bound({prefix, 0});
       entry != claimant_counts_.end() && entry->first.first == prefix; ++entry) {
    claims.push_back(entry->first);
  }
  return claims;
}

NodeIndex UniquenessCheck::find_claimant(const Claim& claim) const {
  const auto claimant = std::ranges::find_if(
      node_claims_, [&](const auto& claims) { return std::ranges::binary_search(claims, claim); });
  return static_cast<NodeIndex>(claimant - node_claims_.begin());
}

void UniquenessCheck::add_claim(NodeIndex node, const Claim& claim) {
  if (++claimant_counts_[claim] > 1) return;
  context_.verdicts.unique_addresses.add_checks();
  const PrefixKey prefix = claim.first;
  const auto claims = get_claims(prefix);
  if (claims.size() == 1) return;
  const Claim& other_claim = claims[claims[0] == claim ? 1 : 0];
  const NodeIndex other_node = find_claimant(other_claim);
  const auto describe_owner = [&](const Claim& owner_claim, NodeIndex claimant) {
    const std::int64_t id = context_.mesh.get_id(claimant);
    return prefix.get_level() == 0 ? fmt::format("node {}", id)
                                   : fmt::format("group {:016x} (on node {})", owner_claim.second, id);
  };
  unreported_overlaps_.try_emplace(
      prefix, Overlap{context_.clock.now,
                      {other_node, node},
                      fmt::format("{} took {} while {} held it", describe_owner(claim, node),
                                  prefix.to_string(), describe_owner(other_claim, other_node))});
}

void UniquenessCheck::remove_claim(const Claim& claim, Duration delay) {
  decrement_count(claimant_counts_, claim);
  const auto overlap = unreported_overlaps_.find(claim.first);
  if (overlap == unreported_overlaps_.end() || get_claims(claim.first).size() > 1) return;
  report_ended_overlap(overlap->second, delay);
  unreported_overlaps_.erase(overlap);
}

void UniquenessCheck::check_deadlines() {
  std::erase_if(unreported_overlaps_, [&](const auto& entry) {
    if (context_.clock.now - entry.second.start <= context_.clock.tolerance) return false;
    report_violation(entry.second);
    return true;
  });
}

void UniquenessCheck::report_violation(const Overlap& overlap) {
  context_.verdicts.unique_addresses.add_violation(overlap.start, overlap.nodes, overlap.message);
  on_conflict_(overlap.start, overlap.nodes, overlap.message);
}

void UniquenessCheck::report_ended_overlap(const Overlap& overlap, Duration delay) {
  if (context_.clock.now - delay - overlap.start > context_.clock.max_clock_offset) {
    report_violation(overlap);
    return;
  }
  context_.verdicts.unique_addresses.add_inconclusive(
      overlap.start, overlap.nodes,
      fmt::format("{}, for {} s, which is within the timestamp uncertainty", overlap.message,
                  to_seconds(context_.clock.now - overlap.start)));
}

void UniquenessCheck::finish_run() {
  for (const auto& [prefix, overlap] : unreported_overlaps_) report_ended_overlap(overlap, 0s);
}

}  // namespace vento
