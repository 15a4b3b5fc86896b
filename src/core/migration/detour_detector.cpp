#include "migration/detour_detector.hpp"

#include <fmt/core.h>

namespace vento {

DetourDetector::DetourDetector(const Services& services)
    : context_(services.context), groups_(services.groups), relay_(services.relay) {
  relay_.set_handler<LossNotice>([this](const LossNotice& notice, const Path&) { handle_notice(notice); });
}

void DetourDetector::handle_notice(const LossNotice& notice) {
  Membership* group = groups_.find_group(notice.group);
  if (group == nullptr) return;
  Entry& entry = entries_[notice.group];
  const Instant loss_time = context_.now - notice.age;
  group->reported_loss.record_loss(loss_time, context_.now);
  entry.loss_time = std::min(entry.loss_time, loss_time);
  // Clock drift shifts the repeated notices of one loss. The first has the least error.
  const bool is_repeated = context_.now < entry.expiry && std::chrono::abs(loss_time - entry.reported_time) <=
                                                              notice.age / kClockDriftDivisor;
  if (!is_repeated) entry.reported_time = loss_time;
  entry.expiry = context_.now + kDetourLifetime;
  const Instant entry_time = group->lacks_locator ? group->attach_time : group->get_part_entry_time();
  if (entry.reported_time < entry_time) entry.detour_end = context_.now + kDetourLifetime;
}

void DetourDetector::poll() {
  for (auto& [id, group] : groups_.get_memberships()) {
    auto own_loss_time = group.get_loss_time(context_.now);
    // A hub that many leaves return to is their only path, and each would send it a notice a second.
    if (own_loss_time && *own_loss_time < groups_.get_hub_wait_time()) own_loss_time.reset();
    if (!own_loss_time && !entries_.contains(id)) continue;
    Entry& entry = entries_[id];
    entry.loss_time = std::min(entry.loss_time, own_loss_time.value_or(kNever));
    send_notice(group, entry);
    const bool is_detour = !group.is_real() && !context_.has_reached(entry.detour_end);
    if (std::exchange(group.is_detour, is_detour) == is_detour) continue;
    context_.request_pass();
    if (is_detour) context_.log_event("detour", fmt::format("level {} group {:016x}", group.level, id));
  }
  std::erase_if(entries_, [&](const auto& item) {
    return std::max(item.second.next_notice, item.second.expiry) <= context_.now;
  });
}

void DetourDetector::send_notice(const Membership& group, Entry& entry) {
  const Route* anchor = group.routes.find_route(kAnchorDestination);
  // The coordinator is no detour.
  if (anchor == nullptr || anchor->path.size() < 2) entry.loss_time = kNever;
  if (entry.loss_time == kNever || !context_.has_reached(entry.next_notice)) return;
  entry.next_notice = context_.schedule_pass(kLossNoticeInterval);
  relay_.send_message({anchor->path.front()},
                      LossNotice{group.id, context_.now - std::exchange(entry.loss_time, kNever)});
}

}  // namespace vento
