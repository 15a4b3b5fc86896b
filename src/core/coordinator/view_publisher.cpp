#include "coordinator/view_publisher.hpp"

namespace vento {

bool ViewPublisher::offer_view(GroupView view) {
  const GroupView& last = group_.view;
  if (last.version.first > term_) return false;
  // The members could derive no prefix yet, and a second flood would take a hub as long as this one.
  const Binding* announced = view.holder.find_binding(BindingState::kAnnounced);
  const Membership* parent = announced != nullptr ? groups_.find_group(announced->parent) : nullptr;
  if (parent != nullptr && !parent->is_ready && announced->reason == MoveReason::kMerge &&
      view.holder != last.holder && !context_.has_reached(parent->attach_time + kRetryInterval))
    return true;
  const auto get_flags = [&](const GroupView& other) {
    return std::tuple(other.is_sparse, other.was_refused, other.is_closed, other.full_levels,
                      other.free_slot_count == 0, other.rank_limit, other.is_switching, other.is_unconfirmed);
  };
  const bool is_urgent = last.version.first < term_ || view.holder != last.holder ||
                         get_flags(view) != get_flags(last) ||
                         !std::ranges::equal(view.holder.bindings, last.holder.bindings, std::less_equal(),
                                             &Binding::deadline, &Binding::deadline);
  const auto [smaller_count, larger_count] = std::minmax(view.node_count, last.node_count);
  const bool has_doubled = larger_count > 2 * std::uint64_t{smaller_count};
  // The node count of a root decides which network moves in a merge.
  const std::uint32_t tolerance = view.holder.is_root() ? 0 : larger_count / 16;
  change_timer_.update(
      context_, view.free_slot_count != last.free_slot_count || larger_count - smaller_count > tolerance);
  if (!is_urgent && !change_timer_.has_lasted(context_, has_doubled ? kReportInterval : kLazyPublishDelay))
    return false;
  change_timer_.reset();
  view.version = {term_, last.version.second + 1};
  groups_.accept_view(std::move(view), 0);
  return true;
}

}  // namespace vento
