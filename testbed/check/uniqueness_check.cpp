#include "check/uniqueness_check.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace vento {
namespace {

/// Returns the entries for `prefix` of a map whose keys are claims.
template <typename Map>
auto select_prefix(const Map& map, PrefixKey prefix) {
  return std::ranges::subrange(map.lower_bound({prefix, 0}), map.upper_bound({prefix, UINT64_MAX}));
}

}  // namespace

void UniquenessCheck::Overlap::set_open(bool has_two_owners, Duration now) {
  if (std::exchange(is_open, has_two_owners) != has_two_owners) change_time = now;
}

UniquenessCheck::UniquenessCheck(const CheckContext& context, ConflictCallback on_conflict)
    : context_(context), on_conflict_(std::move(on_conflict)), node_claims_(context.mesh.get_node_count()) {}

void UniquenessCheck::update_node(NodeIndex node) {
  update_claims(node, context_.mesh.get_kernel(node).get_locators(), get_current_time());
}

void UniquenessCheck::update_groups(const GroupsEntry& entry, PrefixKey address) {
  if (context_.clock.tolerance > 0s)
    pending_groups_[{entry.node, address}].push_back({context_.clock.now, entry.group_ids});
  ChangeTime time = get_current_time();
  time.logged_locator = {address, entry.node};
  if (node_claims_[entry.node].contains(*time.logged_locator))
    update_claims(entry.node, context_.mesh.get_kernel(entry.node).get_locators(), time);
}

void UniquenessCheck::update_address(const AddressEntry& entry, PrefixKey address) {
  const Locators& locators = context_.mesh.get_kernel(entry.node).get_locators();
  ChangeTime time{context_.clock.now - entry.delay, context_.clock.now, entry.is_ordered, true};
  auto& pending = pending_groups_[{entry.node, address}];
  if (!entry.present) {
    std::erase_if(pending, [&](const LoggedGroups& groups) { return groups.time <= time.earliest; });
    widen_logged_times({address, entry.node}, time);
  } else if (!pending.empty() && !node_claims_[entry.node].contains({address, entry.node})) {
    while (pending.size() > 1 && pending[1].time <= time.earliest) pending.erase(pending.begin());
    // If the daemon logged several group IDs during the delay, the locator may have had each of them in turn.
    Locators earlier_locators = locators;
    const auto locator = std::ranges::find(earlier_locators, address, &KernelModel::HeldLocator::address);
    for (const LoggedGroups& groups : pending) {
      if (&groups != pending.data()) time = {groups.time, context_.clock.now};
      locator->owner_ids = groups.group_ids;
      check_existing_claims(entry.node, *locator, time);
      update_claims(entry.node, earlier_locators, time);
    }
    pending.erase(pending.begin());
  }
  if (pending.empty()) pending_groups_.erase({entry.node, address});
  update_claims(entry.node, locators, time);
}

void UniquenessCheck::check_existing_claims(NodeIndex node, const KernelModel::HeldLocator& locator,
                                            const ChangeTime& start) {
  for (const Claim& claim : list_claims(node, {&locator, 1})) {
    const auto existing = node_claims_[node].find(claim);
    if (existing != node_claims_[node].end() && existing->second.earliest > start.earliest)
      check_recent_releases(node, claim, start);
  }
}

void UniquenessCheck::widen_logged_times(const Claim& locator, const ChangeTime& removal) {
  const auto widen_time = [&](ChangeTime& time) {
    if (time.logged_locator == locator && time.earliest > removal.earliest)
      time = {removal.earliest, removal.latest};
  };
  for (auto& [claim, start] : node_claims_[locator.second]) widen_time(start);
  for (auto& [prefix, overlap] : unreported_overlaps_) {
    for (ClaimInterval& interval : overlap.ended_claims) {
      widen_time(interval.start);
      widen_time(interval.end);
    }
  }
}

std::vector<UniquenessCheck::Claim> UniquenessCheck::list_claims(
    NodeIndex node, std::span<const KernelModel::HeldLocator> locators) {
  std::vector<Claim> claims;
  for (const auto& locator : locators) {
    claims.emplace_back(locator.address, node);
    for (int level = 1; level <= kTopLevel; ++level) {
      const GroupId group_id = locator.owner_ids[level - 1];
      if (group_id != 0) claims.emplace_back(locator.address.get_ancestor(level), group_id);
    }
  }
  std::ranges::sort(claims);
  return claims;
}

void UniquenessCheck::update_claims(NodeIndex node, const Locators& locators, const ChangeTime& time) {
  const std::vector<Claim> claims = list_claims(node, locators);
  for (auto entry = node_claims_[node].begin(); entry != node_claims_[node].end();) {
    const Claim claim = (entry++)->first;
    if (!std::ranges::binary_search(claims, claim)) remove_claim(node, claim, time);
  }
  for (const Claim& claim : claims) {
    if (!node_claims_[node].contains(claim)) add_claim(node, claim, time);
  }
}

bool UniquenessCheck::is_provably_before(const ChangeTime& first, const ChangeTime& second) const {
  const Duration second_time = first.is_ordered && second.is_ordered ? second.latest : second.earliest;
  return second_time - first.latest > context_.clock.max_clock_offset;
}

bool UniquenessCheck::is_proven(PrefixKey prefix, const Overlap& overlap) const {
  std::vector<ClaimInterval> intervals = overlap.ended_claims;
  const ChangeTime end{std::min(context_.clock.now, observed_until_), context_.clock.now, true};
  for (const auto& claims : node_claims_) {
    for (const auto& [claim, start] : select_prefix(claims, prefix)) intervals.push_back({claim, start, end});
  }
  std::erase_if(intervals,
                [this](const auto& interval) { return !is_provably_before(interval.start, interval.end); });
  return std::ranges::any_of(intervals, [&](const ClaimInterval& first) {
    return std::ranges::any_of(intervals, [&](const ClaimInterval& second) {
      return first.claim != second.claim && is_provably_before(first.start, second.end) &&
             is_provably_before(second.start, first.end);
    });
  });
}

NodeIndex UniquenessCheck::find_claimant(const Claim& claim) const {
  const auto claimant =
      std::ranges::find_if(node_claims_, [&](const auto& claims) { return claims.contains(claim); });
  return static_cast<NodeIndex>(claimant - node_claims_.begin());
}

UniquenessCheck::Overlap UniquenessCheck::describe_overlap(NodeIndex node, const Claim& claim,
                                                           NodeIndex other_node,
                                                           const Claim& other_claim) const {
  const PrefixKey prefix = claim.first;
  const auto describe_owner = [&](const Claim& owner_claim, NodeIndex claimant) {
    const std::int64_t id = context_.mesh.get_id(claimant);
    return prefix.get_level() == 0 ? fmt::format("node {}", id)
                                   : fmt::format("group {:016x} (on node {})", owner_claim.second, id);
  };
  return {context_.clock.now,
          {other_node, node},
          fmt::format("{} took {} while {} held it", describe_owner(claim, node), prefix.to_string(),
                      describe_owner(other_claim, other_node))};
}

void UniquenessCheck::add_claim(NodeIndex node, const Claim& claim, const ChangeTime& start) {
  node_claims_[node].emplace(claim, start);
  check_recent_releases(node, claim, start);
  if (++claimant_counts_[claim] > 1) return;
  context_.verdicts.unique_addresses.add_checks();
  for (const auto& [other_claim, claimant_count] : select_prefix(claimant_counts_, claim.first)) {
    if (other_claim == claim) continue;
    const Overlap overlap = describe_overlap(node, claim, find_claimant(other_claim), other_claim);
    unreported_overlaps_.try_emplace(claim.first, overlap).first->second.set_open(true, context_.clock.now);
    return;
  }
}

void UniquenessCheck::check_recent_releases(NodeIndex node, const Claim& claim, const ChangeTime& start) {
  for (const auto& [other_claim, release] : select_prefix(recent_releases_, claim.first)) {
    const bool is_known_earlier = release.node == node && release.time.is_address_change;
    if (other_claim != claim && !is_known_earlier && release.time.latest > start.earliest) {
      report_inconclusive(describe_overlap(node, claim, release.node, other_claim));
      return;
    }
  }
}

void UniquenessCheck::remove_claim(NodeIndex node, const Claim& claim, const ChangeTime& end) {
  const ChangeTime start = node_claims_[node].extract(claim).mapped();
  decrement_count(claimant_counts_, claim);
  if (!end.is_ordered && context_.clock.tolerance > 0s) recent_releases_.insert({claim, {end, node}});
  const auto overlap = unreported_overlaps_.find(claim.first);
  if (overlap == unreported_overlaps_.end()) return;
  overlap->second.ended_claims.push_back({claim, start, end});
  const auto owner_count = std::ranges::distance(select_prefix(claimant_counts_, claim.first));
  overlap->second.set_open(owner_count > 1, context_.clock.now);
}

void UniquenessCheck::check_deadlines() {
  const Duration certain_until = context_.clock.now - context_.clock.tolerance;
  std::erase_if(unreported_overlaps_, [&](const auto& entry) {
    const auto& [prefix, overlap] = entry;
    if (overlap.change_time >= certain_until) return false;
    report_overlap(overlap, overlap.is_open || is_proven(prefix, overlap));
    return true;
  });
  if (last_pruning_time_ >= certain_until) return;
  last_pruning_time_ = context_.clock.now;
  std::erase_if(recent_releases_,
                [&](const auto& entry) { return entry.second.time.latest < certain_until; });
}

void UniquenessCheck::report_overlap(const Overlap& overlap, bool is_violation) {
  if (!is_violation) {
    report_inconclusive(overlap);
    return;
  }
  context_.verdicts.unique_addresses.add_violation(overlap.start, overlap.nodes, overlap.message);
  on_conflict_(overlap.start, overlap.nodes, overlap.message);
}

void UniquenessCheck::report_inconclusive(const Overlap& overlap) {
  context_.verdicts.unique_addresses.add_inconclusive(
      overlap.start, overlap.nodes,
      "within the timestamp uncertainty, it is possible that " + overlap.message);
}

void UniquenessCheck::finish_run() {
  for (const auto& [prefix, overlap] : unreported_overlaps_)
    report_overlap(overlap, is_proven(prefix, overlap));
}

}  // namespace vento
