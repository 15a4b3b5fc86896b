#include "coordinator/evictor.hpp"

#include <algorithm>
#include <ranges>

namespace vento {

PositionSet select_evictions(Incarnation coordinator, const std::vector<CensusPart>& parts) {
  if (parts.empty()) return {};
  const auto largest = std::ranges::max_element(parts, {}, [&](const CensusPart& part) {
    return std::tuple(part.former_count, contains(part.entry_nodes, coordinator), part.node_count);
  });
  PositionSet positions;
  for (const CensusPart& part : parts) {
    if (part.former_count == 0) continue;
    for (const Position position : part.positions)
      positions[position] = !contains(largest->positions, position);
  }
  return positions;
}

void Evictor::handle_notice(const DetourNotice& notice, const Path& return_path) {
  if (detour_nodes_.size() >= kMaxQueueLength) return;
  DetourNode& node = detour_nodes_[return_path.empty() ? context_.self : return_path.back()];
  node = {notice.destination, return_path, context_.now - notice.age,
          context_.now + 2 * kDetourNoticeInterval, node.is_examined};
}

void Evictor::poll() {
  // A detour retires as soon as another identity bypasses it, which does not end the split.
  if (!may_be_split_ || group_.is_failed)
    std::erase_if(detour_nodes_,
                  [&](const auto& entry) { return context_.has_reached(entry.second.expiry); });
  if (detour_nodes_.empty() || group_.is_failed) {
    wave_ = 0;
    return;
  }
  if (wave_ == 0) {
    split_time_ =
        std::ranges::min(detour_nodes_ | std::views::values | std::views::transform(&DetourNode::split_time));
    if (!context_.has_reached(std::max(split_time_ + kEvictionDelay, next_census_))) return;
    wave_ = waves_.start_census(group_.id, split_time_);
    may_be_split_ = true;
    // A later node may connect holders that this census takes for newcomers.
    for (DetourNode& node : std::views::values(detour_nodes_))
      node.is_examined = node.split_time <= split_time_ + kFailureDelay;
  }
  const auto result = waves_.take_result(wave_);
  if (!result) return;
  wave_ = 0;
  next_census_ = context_.schedule_pass(result->has_failed ? kRouteHoldTime : kCensusInterval);
  if (result->has_failed) return;
  const PositionSet positions = select_evictions(context_.self, result->parts);
  may_be_split_ = positions.any();
  for (const Slot& slot : table_.slots) {
    if (positions[slot.position]) order_eviction(slot);
  }
  if (!may_be_split_) send_replies(std::ranges::count_if(result->parts, &CensusPart::former_count) > 1);
}

void Evictor::send_replies(bool is_split) {
  std::erase_if(detour_nodes_, [&](const auto& entry) {
    if (!entry.second.is_examined) return false;
    relay_.send_message(entry.second.path, DetourReply{group_.id, is_split});
    return true;
  });
}

void Evictor::order_eviction(const Slot& slot) {
  const Route* route = find_holder_route(group_, slot);
  if (route == nullptr) return;
  const auto nearest = std::ranges::min_element(detour_nodes_, {}, [&](const auto& entry) {
    const Path& path = entry.second.path;
    const auto shared_count = std::ranges::mismatch(path, route->path).in1 - path.begin();
    return std::tuple(entry.second.destination == 0, entry.second.expiry <= context_.now,
                      std::ssize(path) - 2 * shared_count);
  });
  send_order(
      relay_, route->path, group_.level - 1,
      {MoveReason::kEviction, slot.holder, group_.id, nearest->second.destination, nearest->second.path});
}

}  // namespace vento
