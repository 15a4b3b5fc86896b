#include "coordinator/evictor.hpp"

#include <algorithm>
#include <ranges>

namespace vento {

PositionSet select_evictions(Incarnation coordinator, const std::vector<CensusPart>& parts, Duration age) {
  const CensusPart* largest = find_largest_part(parts, coordinator, age + kMaxDetectionDelay).part;
  PositionSet positions;
  for (const CensusPart& part : parts) {
    if (part.former_count == 0 || &part == largest) continue;
    for (const Position position : part.positions) {
      positions[position] =
          largest == nullptr || age >= kSpanningChildTimeout || !contains(largest->positions, position);
    }
  }
  return positions;
}

void Evictor::handle_notice(const DetourNotice& notice, const Path& return_path) {
  if (detour_nodes_.size() >= get_max_queue_length(return_path.size())) return;
  DetourNode& node = detour_nodes_[return_path.empty() ? context_.self : return_path.back()];
  node = {notice.destination,        return_path,
          context_.now - notice.age, context_.now + 2 * kDetourNoticeInterval,
          notice.is_precaution,      node.is_examined};
}

void Evictor::poll() {
  // In a working group no notice expires. A detour retires as soon as another identity bypasses it or the
  // larger part has left, and neither ends the split.
  if (group_.is_failed()) {
    std::erase_if(detour_nodes_,
                  [&](const auto& entry) { return context_.has_reached(entry.second.expiry); });
    state_ = State::kWaiting;
    return;
  }
  if (state_ == State::kWaiting && !detour_nodes_.empty()) start_census();
  const auto result = state_ != State::kWaiting ? waves_.take_result(wave_) : std::nullopt;
  if (!result) return;
  next_census_ = context_.schedule_pass(result->has_failed ? kRouteHoldTime : kCensusInterval);
  const State state = std::exchange(state_, State::kWaiting);
  if (!result->has_failed) apply_census(state, result->parts);
}

void Evictor::start_census() {
  split_time_ =
      std::ranges::min(detour_nodes_ | std::views::values | std::views::transform(&DetourNode::split_time));
  if (!context_.has_reached(std::max(split_time_ + kEvictionDelay, next_census_))) return;
  state_ = State::kCounting;
  wave_ = waves_.start_census(group_.id, split_time_);
  has_detour_ = false;
  for (DetourNode& node : std::views::values(detour_nodes_)) {
    // A later node may connect holders that this census takes for newcomers.
    node.is_examined = node.split_time <= split_time_ + kFailureDelay;
    has_detour_ |= node.is_examined && !node.is_precaution;
  }
}

void Evictor::apply_census(State state, const std::vector<CensusPart>& parts) {
  const Duration age = context_.now - split_time_;
  // The census also finds the parts of a later split, which has its own notices.
  const bool was_split = std::ranges::count_if(parts, &CensusPart::former_count) > 1 &&
                         (has_detour_ || has_link_failure(parts, age - kFailureDelay));
  const auto has_holders = [](const CensusPart& part) {
    return part.former_count > 0 && part.node_count > 0;
  };
  const bool is_split = was_split && std::ranges::count_if(parts, has_holders) > 1;
  const PositionSet positions = (state == State::kCounting ? was_split : is_split)
                                    ? select_evictions(context_.self, parts, age)
                                    : PositionSet();
  for (const Slot& slot : table_.slots) {
    if (positions[slot.position]) order_eviction(slot);
  }
  if (positions.any()) return;
  if (state == State::kCounting && has_detour_ && !is_split) {
    state_ = State::kConfirming;
    wave_ = waves_.start_census(group_.id, split_time_, true);
  } else {
    send_replies(is_split);
  }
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
