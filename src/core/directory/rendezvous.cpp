#include "directory/rendezvous.hpp"

namespace vento {
namespace {

/// The SplitMix64 finalizer. It is part of the protocol: all nodes must compute the same weights.
std::uint64_t compute_weight(StableId id, HolderId child) {
  std::uint64_t value = id ^ child;
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace

std::vector<const Route*> select_replicas(const Membership& group, StableId id, std::size_t count) {
  std::vector<const Route*> candidates = group.routes.list_routes(DestinationKind::kChild);
  std::vector<const Route*> replicas;
  while (replicas.size() < count && !candidates.empty()) {
    const Route* best = *std::ranges::max_element(
        candidates, {}, [id](const Route* route) { return compute_weight(id, route->value); });
    replicas.push_back(best);
    std::erase_if(candidates, [best](const Route* route) { return route->value == best->value; });
  }
  return replicas;
}

std::vector<const Route*> select_searched_groups(const Membership& group, StableId id, std::size_t attempt) {
  constexpr std::size_t kFirstExtendedAttempt = 2;
  if (attempt < kFirstExtendedAttempt) return select_replicas(group, id);
  const std::size_t offset = attempt - kFirstExtendedAttempt;
  std::vector<const Route*> groups = select_replicas(group, id, kReplicaCount + offset + 1);
  if (groups.size() > kReplicaCount) {
    groups[kReplicaCount] = groups[kReplicaCount + offset % (groups.size() - kReplicaCount)];
    groups.resize(kReplicaCount + 1);
  }
  return groups;
}

const Membership* find_own_group(const GroupSet& groups, int level) {
  const auto& addresses = groups.get_own_addresses();
  return addresses.empty() ? nullptr : groups.find_group(addresses.front().group_ids[level - 1]);
}

}  // namespace vento
