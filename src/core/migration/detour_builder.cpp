#include "migration/detour_builder.hpp"

#include <fmt/format.h>

namespace vento {

DetourBuilder::DetourBuilder(const Services& services, const LinkLayer& links)
    : context_(services.context), groups_(services.groups), relay_(services.relay), links_(links) {
  relay_.set_handler<DetourRequest>(
      [this](const DetourRequest& request, const Path&) { handle_request(request); });
  relay_.set_handler<DetourReply>([this](const DetourReply& reply, const Path&) {
    Membership* group = groups_.find_group(reply.group);
    // A peer that was lost just now may be restarting, and the census has missed the part behind it.
    if (group == nullptr || (!reply.is_split && group->is_detour && context_.now < group->pinned_until))
      return;
    group->may_hide_split = false;
    if (reply.is_split) add_detour(*group, group->split_time);
    // Only newcomers may still need the node, and evicting those could repeat indefinitely.
    group->is_detour &= reply.is_split;
  });
}

void DetourBuilder::poll() {
  send_requests();
  send_notices();
  add_child_detours();
}

void DetourBuilder::handle_request(const DetourRequest& request) {
  if (!request.is_returning && !request.remaining_path.empty()) {
    forward_request(request, {});
    return;
  }
  Membership* group = groups_.find_group(request.group);
  if (group == nullptr) return;
  const RelayOptions attachment{.attach_group = group->id,
                                .attach_level = static_cast<std::uint8_t>(group->level)};
  if (!request.is_returning) {
    if (group->is_ready)
      forward_request({.group = group->id,
                       .remaining_path = request.return_path,
                       .is_returning = true,
                       .split_age = request.split_age},
                      attachment);
    return;
  }
  forward_request(request, attachment);
  // The relay has attached this node. If it is ready already, it was a member before.
  if (group->is_ready || group->is_restored) return;
  add_detour(*group, context_.now - request.split_age);
}

void DetourBuilder::add_detour(Membership& group, Instant split_time) {
  if (group.is_holder || std::exchange(group.is_detour, true)) return;
  group.split_time = split_time;

  context_.request_pass();
  context_.log_event("detour", fmt::format("level {} group {:016x}", group.level, group.id));
}

void DetourBuilder::send_requests() {
  std::map<GroupId, Instant> request_times;
  for (const auto& [id, group] : groups_.get_memberships()) {
    const Route* route = find_outside_route(group);
    if (route == nullptr) continue;
    // Several border nodes may have a route. The shortest starts first, and the failure ends for the others.
    const auto scheduled = request_times_.find(id);
    Instant& request_time = request_times[id] =
        scheduled != request_times_.end()
            ? scheduled->second
            : context_.now + context_.random.add_jitter(std::ssize(route->path) * kDetourHopDelay);
    if (!context_.has_reached(request_time)) continue;
    forward_request(
        {.group = id, .remaining_path = route->path, .split_age = group.failure_timer.get_duration(context_)},
        {});
    request_time = context_.schedule_pass(kRetryInterval);
  }
  request_times_ = std::move(request_times);
}

const Route* DetourBuilder::find_outside_route(const Membership& group) const {
  if (!group.is_failed() || !group.is_ready || group.view.is_closed ||
      group.routes.list_routes(DestinationKind::kChild).empty())
    return nullptr;
  const Binding* active = group.view.holder.find_binding(BindingState::kActive);
  const Membership* parent = active != nullptr ? groups_.find_group(active->parent) : nullptr;
  const Route* route =
      parent != nullptr ? parent->routes.find_route({DestinationKind::kChild, active->position}) : nullptr;
  const bool is_usable = route != nullptr && route->value == group.id && route->path.size() > 1 &&
                         route->path.size() <= kMaxDetourLength;
  return is_usable && !group.routes.get_peers().contains(route->next_hop) ? route : nullptr;
}

void DetourBuilder::forward_request(DetourRequest request, const RelayOptions& options) {
  if (request.remaining_path.empty()) return;
  const Incarnation next_hop = request.remaining_path.front();
  request.remaining_path.erase(request.remaining_path.begin());
  if (!request.is_returning) {
    const auto& peers = groups_.get_global_routes().get_peers();
    const auto peer =
        std::ranges::find(peers, next_hop, [](const auto& entry) { return entry.second.incarnation; });
    if (peer == peers.end()) return;
    request.round_trip_time += links_.get_neighbor(peer->first).round_trip_time;
    request.return_path.insert(request.return_path.begin(), context_.self);
  }
  if (request.round_trip_time <= kMaxDetourRoundTrip) relay_.send_message({next_hop}, request, options);
}

void DetourBuilder::add_child_detours() {
  for (auto& [id, group] : groups_.get_memberships()) {
    const Binding* active = group.view.holder.find_binding(BindingState::kActive);
    const Membership* parent =
        active != nullptr && !group.is_holder ? groups_.find_group(active->parent) : nullptr;
    if (parent != nullptr && parent->is_detour) add_detour(group, context_.now);
  }
}

// An identity on the path of a grant, or of a restarted node, may connect two parts before they detect their
// split.
bool DetourBuilder::needs_census(const Membership& group) const {
  if (group.is_detour) return true;
  return group.may_hide_split && group.get_part_entry_time() > context_.now - kMaxCensusAge &&
         context_.has_reached(group.attach_time + kNewIdentityDelay);
}

void DetourBuilder::send_notices() {
  std::erase_if(notice_times_, [&](const auto& entry) { return context_.has_reached(entry.second); });
  for (const auto& [id, group] : groups_.get_memberships()) {
    const Route* coordinator = group.routes.find_coordinator();
    if (!needs_census(group) || coordinator == nullptr || notice_times_.contains(id)) continue;
    notice_times_[id] = context_.schedule_pass(kDetourNoticeInterval);
    const Ancestry ancestry = groups_.get_ancestry(context_.self);
    const bool has_destination = ancestry.is_complete() && std::ssize(ancestry.groups) >= group.level;
    relay_.send_message(coordinator->path,
                        DetourNotice{id, has_destination ? ancestry.groups[group.level - 1]->id : 0,
                                     context_.now - group.split_time, !group.is_detour},
                        {.coordinator_of = id});
  }
}

}  // namespace vento
