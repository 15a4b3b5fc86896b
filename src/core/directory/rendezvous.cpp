#include "directory/rendezvous.hpp"

#include <functional>

#include "link/link_cost.hpp"

namespace vento {
namespace {

/// The SplitMix64 finalizer. It is part of the protocol: all nodes must compute the same weights.
std::uint64_t compute_weight(StableId id, HolderId child) {
  std::uint64_t value = id ^ child;
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

const Route* find_best_child(const std::vector<const Route*>& candidates, StableId id) {
  return *std::ranges::max_element(candidates, {},
                                   [id](const Route* route) { return compute_weight(id, route->value); });
}

const Membership* find_containing_group(const GroupSet& groups, const Prefix& locator, int level) {
  for (const auto& [id, group] : groups.get_memberships()) {
    if (group.level == level && group.is_ready && group.contains_locator(locator)) return &group;
  }
  return nullptr;
}

}  // namespace

std::vector<const Route*> select_replicas(const Membership& group, StableId id, std::size_t count) {
  std::vector<const Route*> candidates = group.routes.list_routes(DestinationKind::kChild);
  std::vector<const Route*> replicas;
  while (replicas.size() < count && !candidates.empty()) {
    const Route* best = find_best_child(candidates, id);
    replicas.push_back(best);
    std::erase_if(candidates, [best](const Route* route) { return route->value == best->value; });
  }
  return replicas;
}

std::vector<const Route*> select_holders(const Membership& group, StableId id) {
  std::vector<const Route*> holders = select_replicas(group, id);
  const auto is_reliable = [](const Route* route) { return route->cost < link_detail::kMarginalCost; };
  if (std::ranges::any_of(holders, is_reliable)) return holders;
  std::vector<const Route*> candidates = group.routes.list_routes(DestinationKind::kChild);
  std::erase_if(candidates, std::not_fn(is_reliable));
  if (!candidates.empty()) holders.push_back(find_best_child(candidates, id));
  return holders;
}

std::vector<const Route*> select_searched_groups(const Membership& group, StableId id, std::size_t attempt) {
  if (attempt < kFirstExtendedAttempt) return select_replicas(group, id);
  const std::size_t offset = attempt - kFirstExtendedAttempt;
  std::vector<const Route*> groups = select_replicas(group, id, kReplicaCount + offset + 1);
  if (groups.size() > kReplicaCount) {
    groups[kReplicaCount] = groups[kReplicaCount + offset % (groups.size() - kReplicaCount)];
    groups.resize(kReplicaCount + 1);
  }
  return groups;
}

std::optional<Prefix> find_own_locator(const GroupSet& groups) {
  if (!groups.get_own_addresses().empty()) return groups.get_own_addresses().front().prefix;
  const std::vector<Prefix>& inherited_locators = groups.get_inherited_locators();
  for (const Prefix& locator : inherited_locators) {
    if (find_containing_group(groups, locator, 1) != nullptr) return locator;
  }
  return inherited_locators.empty() ? std::nullopt : std::optional(inherited_locators.front());
}

const Membership* find_own_group(const GroupSet& groups, int level) {
  const auto& addresses = groups.get_own_addresses();
  if (!addresses.empty()) return groups.find_group(addresses.front().group_ids[level - 1]);
  const std::optional<Prefix> inherited_locator = find_own_locator(groups);
  return inherited_locator ? find_containing_group(groups, *inherited_locator, level) : nullptr;
}

}  // namespace vento
