#include "coordinator/evictor.hpp"

#include <algorithm>

namespace vento {

std::vector<Eviction> select_evictions(Incarnation self, const std::vector<EvictionCandidate>& candidates,
                                       const std::map<Incarnation, DetourNode>& detour_nodes) {
  struct Part {
    /// The node at which the path to the part leaves the coordinator's.
    Incarnation first_detour_node = 0;
    std::uint64_t node_count = 0;
    std::vector<std::size_t> indices;
  };
  // By the last detour node, which is 0 for the coordinator's part.
  std::map<Incarnation, Part> parts;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    Incarnation first_node = detour_nodes.contains(self) ? self : 0;
    Incarnation last_node = first_node;
    for (const Incarnation node : candidates[index].path) {
      if (!detour_nodes.contains(node)) continue;
      if (first_node == 0) first_node = node;
      last_node = node;
    }
    if (last_node != 0 && !detour_nodes.at(last_node).is_confirmed) continue;
    Part& part = parts.try_emplace(last_node, Part{first_node}).first->second;
    part.node_count += candidates[index].node_count;
    part.indices.push_back(index);
  }
  const auto largest =
      std::ranges::max_element(parts, {}, [](const auto& entry) { return entry.second.node_count; });
  std::vector<Eviction> evictions;
  for (const auto& [last_node, part] : parts) {
    if (last_node == largest->first) continue;
    for (const std::size_t index : part.indices)
      evictions.push_back({index, last_node != 0 ? last_node : largest->second.first_detour_node});
  }
  return evictions;
}

void Evictor::handle_notice(const DetourNotice& notice, const Path& return_path) {
  if (detour_nodes_.size() >= kMaxQueueLength) return;
  detour_nodes_[return_path.empty() ? context_.self : return_path.back()] = {
      notice.is_confirmed, notice.destination, return_path, context_.now - notice.age,
      context_.now + 2 * kDetourNoticeInterval};
}

void Evictor::poll() {
  std::erase_if(detour_nodes_, [&](const auto& entry) { return context_.now >= entry.second.expiry; });
  std::erase_if(ordered_children_, [&](const auto& entry) { return context_.now >= entry.second.expiry; });
  const bool is_due = std::ranges::any_of(detour_nodes_, [&](const auto& entry) {
    return context_.has_reached(entry.second.start_time + kEvictionDelay);
  });
  if (!is_due || group_.is_failed || !context_.has_reached(next_order_)) return;
  next_order_ = context_.schedule_pass(kRetryInterval);
  order_evictions();
}

std::uint64_t Evictor::count_evicted_nodes() const {
  std::uint64_t node_count = 0;
  for (const auto& [holder, child] : ordered_children_) {
    const auto slot = std::ranges::find(table_.slots, holder, &Slot::holder);
    if (slot == table_.slots.end() || slot->counts.reachable == 0) node_count += child.node_count;
  }
  return node_count;
}

bool Evictor::crosses_detour(const Path& path, Duration age) const {
  return std::ranges::any_of(detour_nodes_, [&](const auto& entry) {
    return contains(path, entry.first) && context_.now - entry.second.start_time >= age;
  });
}

void Evictor::order_evictions() {
  std::vector<EvictionCandidate> candidates;
  for (const Slot& slot : table_.slots) {
    const Route* route = find_holder_route(group_, slot);
    if (route == nullptr || route->cost >= kFailedGroupCost) continue;
    // A child that was split too keeps identities in both parts for a while. Once it has evicted its own
    // smaller part, its coordinator is in the other.
    const Path request_path = allocator_.get_request_path(slot.grant);
    const bool is_behind_detour = group_.level > 1 && crosses_detour(request_path, 2 * kEvictionDelay);
    candidates.push_back({slot.holder, slot.counts.reachable, is_behind_detour ? request_path : route->path});
  }
  for (const auto& [index, node] : select_evictions(context_.self, candidates, detour_nodes_)) {
    const DetourNode& target = detour_nodes_.at(node);
    if (target.destination == 0) continue;
    ordered_children_[candidates[index].holder] = {candidates[index].node_count,
                                                   context_.now + kLostNodeLifetime};
    send_order(relay_, candidates[index].path, group_.level - 1,
               {MoveReason::kEviction, candidates[index].holder, group_.id, target.destination, target.path});
  }
}

}  // namespace vento
