#include "group/gossip.hpp"

#include <fmt/core.h>

#include "group/export_filter.hpp"
#include "group/route_deferral.hpp"
#include "routing/permit_table.hpp"

namespace vento {
namespace {

constexpr std::uint32_t kGlobalHandle = 0;
constexpr std::size_t kMaxViewsPerMessage = 16;
/// After this many messages that left routes unsent, the next has up to as many batches of routes.
constexpr int kMaxPartialMessages = 8;
/// A node that has renewed its lease beyond a failed link can restart with a locator at any time.
constexpr Duration kMinNeighborRetention = 1h;
/// For this long after a stall, a neighbor that is lost may have been gone since the stall began.
constexpr Duration kOutdatedSummaryTime = 6s;

}  // namespace

Instant Gossip::NeighborState::estimate_clock(Instant now, const NeighborInfo& info) const {
  const auto advance_clock = [now](Instant clock, Instant read_at) {
    const Duration elapsed = now - std::min(read_at, now);
    return clock + elapsed - elapsed / kClockDriftDivisor;
  };
  return std::max(
      advance_clock(remote_time, local_time),
      advance_clock(info.beacon_clock, info.beacon_clock != Instant{} ? info.beacon_time : kNever));
}

void Gossip::record_loss(NeighborId neighbor) {
  const auto summary = groups_.get_summaries().find(neighbor);
  if (summary == groups_.get_summaries().end()) return;
  // The neighbor may have left any group while this daemon was stalled.
  const bool is_outdated = daemon_.stall_recovery_end > context_.start_time &&
                           context_.now < daemon_.stall_recovery_end + kOutdatedSummaryTime;
  history_.remove_neighbor(links_.get_neighbor(neighbor), is_outdated ? NodeSummary() : summary->second,
                           neighbors_.at(neighbor).remote_time, context_.now,
                           std::max(groups_.get_longest_lease(), kMinNeighborRetention));
}

void Gossip::inform_successors(const NeighborInfo& lost) {
  for (auto& [neighbor, state] : neighbors_) {
    // A neighbor that was up while `lost` still answered is its clone.
    if (state.start_time <= context_.now - lost.silence) continue;
    const NeighborInfo& info = links_.get_neighbor(neighbor);
    if (info.interface_index != lost.interface_index || info.node_id != lost.node_id ||
        info.mac_address == lost.mac_address || state.former_memberships)
      continue;
    state.former_memberships = history_.find_by_node_id(info, context_.now);
    request_summary(neighbor, state, Urgency::kImmediate);
  }
}

void Gossip::add_neighbor(NeighborId neighbor) {
  standby_.update_neighbor(neighbor);
  begin_exchange(neighbor);
}

void Gossip::remove_neighbor(NeighborId neighbor) {
  standby_.remove_neighbor(neighbor);
  end_exchange(neighbor);
}

void Gossip::poll() {
  for (const NeighborId neighbor : standby_.poll()) begin_epoch(neighbor);
}

void Gossip::begin_epoch(NeighborId neighbor) {
  end_exchange(neighbor);
  const bool is_active = standby_.is_active(neighbor);
  links_.set_standby(neighbor, !is_active);
  if (is_active) begin_exchange(neighbor);
  const NeighborInfo& info = links_.get_neighbor(neighbor);
  context_.log_event(is_active ? "link_active" : "link_standby",
                     fmt::format("{} on interface {}", format_address(info.address), info.interface_index));
  context_.request_pass();
}

void Gossip::begin_exchange(NeighborId neighbor) {
  // After a reboot the neighbor has another link-local address, so its previous adjacency may still be up.
  const NeighborInfo& info = links_.get_neighbor(neighbor);
  record_loss(std::exchange(neighbors_by_address_[get_link_address(info)], neighbor));

  neighbors_[neighbor] = {history_.add_neighbor(info, context_.now), context_.now};
  groups_.get_global_routes().set_peer(neighbor, kGlobalHandle);
  // The neighbor's first summary replaces this filter.
  groups_.get_global_routes().set_export_filter(neighbor, ExportFilter::kNone);
  gateway_deferral_.add_neighbor(neighbor);

  groups_.get_permits().add_neighbor(neighbor);
  waves_.add_neighbor(neighbor);
  links_.request_transmission(neighbor);
}

void Gossip::end_exchange(NeighborId neighbor) {
  if (!neighbors_.contains(neighbor)) return;
  record_loss(neighbor);
  const auto latest = neighbors_by_address_.find(get_link_address(links_.get_neighbor(neighbor)));
  if (latest != neighbors_by_address_.end() && latest->second == neighbor)
    neighbors_by_address_.erase(latest);
  neighbors_.erase(neighbor);
  inform_successors(links_.get_neighbor(neighbor));

  groups_.remove_neighbor(neighbor);
  groups_.get_permits().remove_neighbor(neighbor);
  waves_.remove_neighbor(neighbor);
  gateway_deferral_.remove_neighbor(neighbor);
}

void Gossip::update_link_cost(NeighborId neighbor) {
  if (links_.get_neighbor(neighbor).is_late) get_hints().report_failure(neighbor);
  standby_.update_neighbor(neighbor);
  waves_.set_suspect(neighbor, links_.is_suspect(neighbor));
  groups_.get_global_routes().update_link_cost(neighbor);
  for (Membership* group : groups_.list_shared_groups(neighbor)) group->routes.update_link_cost(neighbor);
}

bool Gossip::handle_message(NeighborId neighbor, ByteSpan bytes) {
  auto message = decode_message<GossipMessage>(bytes);
  if (!message) return false;
  context_.request_pass();
  if (message->standby && standby_.handle_report(neighbor, *message->standby)) begin_epoch(neighbor);
  if (!standby_.accepts_messages(neighbor)) return true;
  NeighborState& state = neighbors_.at(neighbor);
  state.remote_time =
      std::max(message->clock, state.estimate_clock(context_.now, links_.get_neighbor(neighbor)));
  state.local_time = context_.now;
  // The neighbor shortens each deadline by the possible drift since it last read this clock.
  Duration lease = context_.lease_duration;
  for (const GroupView& view : message->views) {
    if (const Binding* active = view.holder.find_binding(BindingState::kActive);
        active != nullptr && active->deadline > context_.now)
      lease = std::min(lease, 2 * std::min(active->deadline - context_.now, lease));
  }
  if (!message->views.empty() && context_.now - state.last_send_time > lease / kRenewalsPerLease / 2) {
    state.needs_clock = true;
    links_.request_transmission(neighbor);
  }
  if (message->former_memberships && message->former_memberships->has_outdated_routes)
    groups_.add_outdated_next_hop(neighbor);
  if (message->former_memberships) groups_.accept_former_memberships(std::move(*message->former_memberships));
  if (message->summary || message->permits) groups_.get_permits().handle_batch(neighbor, message->permits);
  if (message->summary) {
    gateway_deferral_.handle_summary(neighbor, message->summary->network.id, message->has_deferred_gateways);
    handle_summary(neighbor, std::move(*message->summary));
  }
  for (const FailureHint& hint : message->hints) hints_.handle_hint(neighbor, hint);
  for (GroupView& view : message->views) groups_.accept_view(std::move(view), neighbor);
  const SharedGroups shared_groups = groups_.list_shared_groups(neighbor);
  for (ScopeUpdate& update : message->updates) {
    RouteScope* scope = update.handle == kGlobalHandle ? &groups_.get_global_routes() : nullptr;
    for (Membership* group : shared_groups) {
      if (group->handle == update.handle) scope = &group->routes;
    }
    if (scope != nullptr) scope->apply_update(neighbor, std::move(update));
  }
  // The neighbor may now depend on this node for a renewal that was not flooded.
  // Or it may have turned out to be a voter.
  if (!message->updates.empty() &&
      (lacks_view(neighbor) || lacks_routes(neighbor) || (is_returning_hub() && is_voter(neighbor))))
    links_.request_batched_transmission(neighbor);
  // Ignoring further routes would lose them permanently, and the waves behind them would still succeed.
  if (!message->updates.empty() && get_route_size(neighbor) > kMaxNeighborRouteSize)
    links_.abort_adjacency(neighbor);
  waves_.handle_batch(neighbor, std::move(message->waves));
  return true;
}

void Gossip::handle_summary(NeighborId neighbor, NodeSummary summary) {
  const auto previous = groups_.get_summaries().find(neighbor);
  // The neighbor may now need a change that it has not needed so far.
  const bool has_new_needs = previous == groups_.get_summaries().end() ||
                             previous->second.network.id != summary.network.id ||
                             previous->second.is_leaf != summary.is_leaf ||
                             previous->second.has_join_backlog != summary.has_join_backlog ||
                             std::ranges::any_of(summary.memberships, [&](const MembershipSummary& group) {
                               return previous->second.find_membership(group.id) == nullptr &&
                                      groups_.find_group(group.id) != nullptr;
                             });
  const bool was_queued = is_queued_leaf(neighbor);
  waves_.observe_network(neighbor, summary.network);
  groups_.set_summary(neighbor, std::move(summary));
  if (was_queued && !is_queued_leaf(neighbor)) links_.request_transmission(neighbor);
  update_leaf_link(neighbor);
  NeighborState& state = neighbors_.at(neighbor);
  if (find_offer(neighbor)) return;
  const NodeSummary& other = groups_.get_summaries().at(neighbor);
  const bool can_wait = other.is_leaf && other.network.id != 0 && other.network.id == summary_.network.id;
  if (std::exchange(state.has_offer, false) || (has_new_needs && state.summary_urgency))
    request_summary(neighbor, state, can_wait ? Urgency::kDeferred : Urgency::kImmediate);
}

std::optional<GroupId> Gossip::find_offer(NeighborId neighbor) const {
  const JoinBacklog& backlog = groups_.get_join_backlog();
  if (!backlog.makes_offers()) return std::nullopt;
  return groups_.get_summaries().contains(neighbor) ? backlog.find_offer(neighbor) : 0;
}

NodeSummary Gossip::make_summary(NeighborId neighbor) const {
  NodeSummary summary = summary_;
  if (neighbor != summary.boot.upstream) summary.boot.demand = {};
  const std::optional<GroupId> offer = find_offer(neighbor);
  if (!offer) return summary;
  const bool is_working =
      summary.network.id != 0 && groups_.get_ancestry(*offer).network.id == summary.network.id;
  for (MembershipSummary& group : summary.memberships) {
    if (group.level == 1) group.is_joinable = is_working && group.id == *offer;
  }
  if (is_working && !groups_.get_summaries().at(neighbor).is_leaf)
    summary.offer = {*offer, groups_.get_join_backlog().get_root_level()};
  return summary;
}

void Gossip::update_leaf_link(NeighborId neighbor) {
  const auto other = groups_.get_summaries().find(neighbor);
  links_.set_leaf_link(neighbor,
                       summary_.is_leaf || (other != groups_.get_summaries().end() && other->second.is_leaf));
}

bool Gossip::lacks_view(NeighborId neighbor) const {
  return std::ranges::any_of(groups_.list_shared_groups(neighbor), [&](const Membership* group) {
    const auto known = group->peer_versions.find(neighbor);
    return known != group->peer_versions.end() && known->second < group->view.version;
  });
}

bool Gossip::is_deferred(NeighborId neighbor, const Membership& group) const {
  if (group.merging_group == 0 || group.routes.get_peers().at(neighbor).is_complete) return false;
  if (!is_busy_hub_ && !defers_routes(groups_, group, neighbor)) return false;
  // The view of the switch may arrive ahead of the tree, and must not make a group without routes preferred.
  const Membership* mover = groups_.find_group(group.merging_group);
  return mover == nullptr || mover->view.holder.find_binding(BindingState::kAnnounced) != nullptr ||
         groups_.get_summaries().at(neighbor).find_membership(group.id)->is_ready;
}

bool Gossip::is_merge_step(const GroupView& view) const {
  return view.is_switching && std::ranges::any_of(groups_.get_memberships(), [&](const auto& entry) {
           return entry.second.merging_group == view.id;
         });
}

void Gossip::update_busy_hub() {
  const bool is_busy_hub = neighbors_.size() >= kSmallNetworkSize && waves_.is_relaying_merge();
  if (!std::exchange(is_busy_hub_, is_busy_hub) || is_busy_hub) return;
  for (const auto& [neighbor, state] : neighbors_) {
    if (lacks_routes(neighbor)) links_.request_transmission(neighbor);
  }
}

bool Gossip::lacks_routes(NeighborId neighbor) const {
  return std::ranges::any_of(groups_.list_shared_groups(neighbor), [&](const Membership* group) {
    return group->merging_group != 0 && group->is_ready &&
           !group->routes.get_peers().at(neighbor).is_complete && !is_deferred(neighbor, *group);
  });
}

std::size_t Gossip::get_route_size(NeighborId neighbor) const {
  const auto get_size = [neighbor](const RouteScope& scope) {
    const auto peer = scope.get_peers().find(neighbor);
    return peer != scope.get_peers().end() ? peer->second.route_size : 0;
  };
  std::size_t size = get_size(groups_.get_global_routes());
  for (const Membership* group : groups_.list_shared_groups(neighbor)) size += get_size(group->routes);
  return size;
}

Bytes Gossip::produce_message(NeighborId neighbor) {
  GossipMessage message{.clock = context_.now, .standby = standby_.take_report(neighbor)};
  if (!standby_.is_active(neighbor) || waves_.is_paused(neighbor))
    return message.standby ? encode_message(message) : Bytes();
  NeighborState& state = neighbors_.at(neighbor);
  message.former_memberships = std::exchange(state.former_memberships, std::nullopt);
  // A neighbor drops the routes of a group that no summary has listed, so any pending one goes first.
  if (std::exchange(state.summary_urgency, std::nullopt)) {
    message.summary = make_summary(neighbor);
    state.has_offer = find_offer(neighbor).has_value();
    message.has_deferred_gateways = gateway_deferral_.has_deferred_gateways(neighbor);
  }
  message.hints = hints_.take_hints(neighbor);
  message.permits = groups_.get_permits().take_batch(neighbor);
  collect_views(neighbor, state.estimate_clock(context_.now, links_.get_neighbor(neighbor)), message.views);

  // Routes can change faster than a slow link sends them, and waves would then wait indefinitely.
  int batch_count = state.partial_message_count < kMaxPartialMessages ? 1 : kMaxPartialMessages;
  bool is_flushed = false;
  while (!is_flushed && message.views.size() < kMaxViewsPerMessage && batch_count-- > 0)
    is_flushed = collect_updates(neighbor, message.updates);
  state.partial_message_count = is_flushed ? 0 : state.partial_message_count + 1;
  if (is_flushed) message.waves = waves_.take_batch(neighbor);
  if (is_flushed && message.waves.requests.empty() && message.waves.results.empty())
    collect_background_routes(neighbor, message.updates);
  for (const WaveRequest& request : message.waves.requests) {
    if (std::ranges::count(message.views, request.group, &GroupView::id) > 0)
      waves_.pause_stub(neighbor, request);
    // The neighbor answers such a wave only once it has the route to the holder.
    if (Membership* group = request.holder != 0 ? groups_.find_group(request.required_group) : nullptr)
      group->routes.release_children(neighbor);
  }

  if (!std::exchange(state.needs_clock, false) && !message.standby && !message.summary &&
      message.views.empty() && message.updates.empty() && message.waves.requests.empty() &&
      message.hints.empty() && !message.permits && message.waves.results.empty()) {
    return {};
  }
  state.last_send_time = context_.now;
  if (std::ranges::any_of(message.views, [&](const GroupView& view) { return is_merge_step(view); }))
    links_.request_copy(neighbor);
  return encode_message(message);
}

bool Gossip::is_returning_hub() const {
  return context_.has_join_backlog && !daemon_.is_restarted && groups_.get_own_state().bindings.empty();
}

bool Gossip::is_voter(NeighborId neighbor) const {
  const Destination voter{DestinationKind::kVoter, links_.get_neighbor(neighbor).incarnation};
  return std::ranges::any_of(groups_.list_shared_groups(neighbor), [&](const Membership* group) {
    return group->routes.has_candidate(voter, neighbor);
  });
}

// With a route to a gateway, the leaf would search for it and open a session that no reply can reach.
bool Gossip::is_queued_leaf(NeighborId neighbor) const {
  if (!context_.has_join_backlog || daemon_.is_restarted || find_offer(neighbor).value_or(0) != 0)
    return false;
  const auto summary = groups_.get_summaries().find(neighbor);
  return summary == groups_.get_summaries().end() ||
         (summary->second.is_unplaced_leaf() && groups_.list_shared_groups(neighbor).empty());
}

bool Gossip::collect_updates(NeighborId neighbor, std::vector<ScopeUpdate>& updates) {
  RouteScope& global_routes = groups_.get_global_routes();
  const RouteScope::Peer& peer = global_routes.get_peers().at(neighbor);
  // A gateway that has been sent would not be withdrawn.
  const bool is_first_message = !peer.is_complete && neighbors_.at(neighbor).partial_message_count == 0;
  if (peer.needs_gateways ? is_first_message && is_queued_leaf(neighbor)
                          : !is_queued_leaf(neighbor) && !gateway_deferral_.has_deferred_gateways(neighbor))
    global_routes.set_gateway_need(neighbor, !peer.needs_gateways);
  const SharedGroups shared_groups = groups_.list_shared_groups(neighbor);
  const bool awaits_election = is_returning_hub() && !shared_groups.empty() &&
                               groups_.get_summaries().at(neighbor).is_leaf && !is_voter(neighbor);
  std::size_t size = 0;
  return !groups_.is_synchronizing() && !groups_.get_permits().delays_routes(neighbor) &&
         global_routes.collect_updates(neighbor, updates, size) &&
         std::ranges::all_of(shared_groups, [&](Membership* group) {
           // The waves of a new root reach a leaf before it has attached, so they could not release these.
           return awaits_election || is_deferred(neighbor, *group) ||
                  group->routes.collect_updates(neighbor, updates, size, group->level == 1);
         });
}

void Gossip::collect_background_routes(NeighborId neighbor, std::vector<ScopeUpdate>& updates) {
  for (Membership* group : groups_.list_shared_groups(neighbor)) {
    if (group->routes.collect_background_routes(neighbor, updates)) return;
  }
  groups_.get_global_routes().collect_background_routes(neighbor, updates);
}

// A view is followed by those of the ancestors that the neighbor is not in yet. It may be the first view
// after a partition, which replaces every binding that the neighbor knows.
void Gossip::collect_views(NeighborId neighbor, Instant remote_now, std::vector<GroupView>& views) {
  for (Membership* shared_group : groups_.list_shared_groups(neighbor)) {
    Membership& group = *shared_group;
    if (views.size() >= kMaxViewsPerMessage || !group.routes.has_exchange(neighbor)) continue;
    ViewVersion& peer_version = group.peer_versions[neighbor];
    if (peer_version >= group.view.version) continue;
    peer_version = group.view.version;
    for (const Membership* ancestor : groups_.list_ancestors(group)) {
      const bool is_missing = !ancestor->routes.has_exchange(neighbor) &&
                              std::ranges::find(views, ancestor->id, &GroupView::id) == views.end();
      if (!ancestor->has_view() || (ancestor != &group && !is_missing)) continue;
      for (Binding& binding : views.emplace_back(ancestor->view).holder.bindings) {
        binding.deadline = remote_now + (binding.deadline - context_.now);
      }
    }
  }
}

void Gossip::update_summary(const BootState& boot) {
  gateway_deferral_.poll();
  update_busy_hub();
  const Ancestry ancestry = groups_.get_ancestry(context_.self);
  NodeSummary summary{.network = ancestry.network,
                      .boot = boot,
                      .is_leaf = neighbors_.size() == 1,
                      .is_restarted = daemon_.is_restarted,
                      .deputy = groups_.get_deputy(),
                      .accepts_network_lists = true,
                      .accepts_lookup_batches = true};
  // Only exports can replace the stale routes through a lost neighbor.
  export_filter_start_ =
      neighbors_.size() > 1 ? kNever : std::min(export_filter_start_, context_.now + kStaleRouteLifetime);
  if (summary.is_leaf && context_.has_reached(export_filter_start_))
    summary.export_filter =
        groups_.is_waiting_for_hub() ? ExportFilter::kNone : select_export_filter(context_, links_, groups_);
  const bool has_locator = !daemon_.is_activation_pending || groups_.get_own_addresses().size() > 1;
  // A joiner would have to found a network at once, and would soon hold kMaxBindings.
  const bool is_expiring = groups_.is_address_expiring(
      context_.self, std::min(kLastRepairMargin + kLastRepairLevelMargin, context_.lease_duration / 2));
  summary.has_join_backlog = groups_.get_join_backlog().is_active();
  summary.is_planned = groups_.get_join_backlog().is_planned();
  summary.memberships.reserve(groups_.get_memberships().size());
  for (const auto& [id, group] : groups_.get_memberships()) {
    const bool is_preferred = contains(ancestry.groups, &group);
    // A joiner behind a connectivity identity would keep it from retiring, unless a leaf does so already.
    const bool is_joinable = ancestry.is_complete() && !daemon_.is_shutting_down && has_locator &&
                             !is_expiring &&
                             (is_preferred || (group.is_ready && !group.is_failed() && !group.is_detour &&
                                               groups_.has_dependent_leaf(group) &&
                                               groups_.get_ancestry(id).network.id == ancestry.network.id));
    const Route* coordinator = group.level == 1 ? group.routes.find_coordinator() : nullptr;
    const bool is_behind_saturated_link =
        coordinator != nullptr && is_saturated_slow_link(links_, coordinator->next_hop);
    summary.memberships.push_back({id, static_cast<std::uint8_t>(group.level), group.handle, group.is_ready,
                                   group.is_failed(), is_preferred, is_joinable,
                                   is_joinable ? group.view.free_slot_count : std::uint16_t{0},
                                   group.is_detour, is_behind_saturated_link});
  }
  if (summary != summary_) publish_summary(std::move(summary));
  for (const NeighborId neighbor : groups_.get_join_backlog().take_changed_offers()) {
    if (const auto state = neighbors_.find(neighbor); state != neighbors_.end())
      request_summary(neighbor, state->second, Urgency::kImmediate);
  }
}

void Gossip::publish_summary(NodeSummary summary) {
  const NodeSummary previous = std::exchange(summary_, std::move(summary));
  const SummaryChange change(previous, summary_);
  for (auto& [neighbor, state] : neighbors_) {
    if (previous.is_leaf != summary_.is_leaf) update_leaf_link(neighbor);
    if ((neighbor == previous.boot.upstream || neighbor == summary_.boot.upstream) &&
        previous.boot != summary_.boot)
      request_summary(neighbor, state, Urgency::kImmediate);
    const auto other = groups_.get_summaries().find(neighbor);
    const std::optional<GroupId> offer = find_offer(neighbor);
    // handle_summary answers the first summary of a neighbor.
    const Urgency default_urgency = offer ? Urgency::kDeferred : Urgency::kImmediate;
    request_summary(
        neighbor, state,
        other != groups_.get_summaries().end() ? change.get_urgency(other->second, offer) : default_urgency);
  }
}

void Gossip::request_summary(NeighborId neighbor, NeighborState& state, Urgency urgency) {
  if (std::exchange(state.summary_urgency, std::max(state.summary_urgency, std::optional(urgency))) >=
      urgency)
    return;
  if (urgency == Urgency::kDeferred) defer_transmission(context_, links_, neighbor);
  if (urgency == Urgency::kImmediate) links_.request_transmission(neighbor);
}

}  // namespace vento
