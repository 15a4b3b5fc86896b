#include "migration/retirement.hpp"

#include <fmt/core.h>

#include "routing/permit_table.hpp"

namespace vento {
namespace {

bool is_bypassed(const RouteScope& routes, DestinationKind kind) {
  return std::ranges::all_of(routes.list_routes(kind),
                             [&](const Route* route) { return routes.is_bypassed(route->destination); });
}

void set_penalties(Membership& group, std::uint32_t anchor_penalty, std::uint32_t transit_penalty) {
  group.routes.set_penalties(anchor_penalty + (group.is_detour ? kDetourPenalty : 0),
                             transit_penalty + (group.is_detour ? kFailedGroupCost : 0));
}

/// Returns Probe::min_member_age.
Duration get_min_member_age(const Membership& group, Instant now) {
  const Instant unreported_loss_time = now - kMaxDetectionDelay - kLossNoticeInterval;
  const Instant loss_time = std::min({unreported_loss_time, group.get_loss_time(now).value_or(kNever),
                                      group.reported_loss.get_time(now).value_or(kNever)});
  return now - std::max(loss_time, group.get_part_entry_time());
}

/// Returns whether neighbors have confirmed the routes of this node to `group` from outside.
bool confirm_outside_routes(GroupSet& groups, const Membership& group) {
  if (!group.is_ready) return true;
  bool is_confirmed = true;
  const auto confirm_route = [&](RouteScope& scope, Destination destination) {
    // A failed group may have no other origin.
    const Route* route = scope.find_route(destination);
    is_confirmed &=
        (group.is_failed() || (route != nullptr && route->next_hop != 0)) && scope.confirm_route(destination);
  };
  for (const Binding& binding : group.view.holder.bindings) {
    if (!groups.is_usable(binding, group.level)) continue;
    if (binding.is_root()) {
      confirm_route(groups.get_global_routes(), {DestinationKind::kNetwork, binding.network_id});
    } else if (Membership* parent = groups.find_group(binding.parent);
               parent != nullptr && parent->is_ready) {
      confirm_route(parent->routes, {DestinationKind::kChild, binding.position});
    }
  }
  return is_confirmed;
}

/// Returns whether a peer in `group` is still learning its routes or those of a group above it, and so
/// does not originate its prefix yet.
bool has_unready_peer(const GroupSet& groups, const Membership& group) {
  const std::vector<const Membership*> ancestors = groups.list_ancestors(group);
  return std::ranges::any_of(group.routes.get_peers(), [&](const auto& peer) {
    return std::ranges::any_of(ancestors, [&](const Membership* ancestor) {
      const MembershipSummary* other = groups.get_summaries().at(peer.first).find_membership(ancestor->id);
      return ancestor->is_ready && !ancestor->is_failed() && (other == nullptr || !other->is_ready);
    });
  });
}

}  // namespace

Retirement::Retirement(const Services& services, std::function<bool(GroupId)> is_committee_member)
    : context_(services.context),
      daemon_(services.daemon),
      groups_(services.groups),
      relay_(services.relay),
      is_committee_member_(std::move(is_committee_member)) {
  relay_.set_handler<Probe>([this](const Probe& probe, const Path&) { handle_probe(probe); });
  relay_.set_handler<ProbeReply>([this](const ProbeReply& reply, const Path&) { handle_reply(reply); });
}

void Retirement::handle_probe(Probe probe) {
  if (get_state(probe.group) == State::kRetiring && probe.return_path.back() < context_.self)
    cancel_attempt(identities_.at(probe.group));
  const Membership* group = groups_.find_group(probe.group);
  const auto is_peer = [&](Incarnation node) {
    return std::ranges::any_of(group->routes.get_peers(),
                               [&](const auto& peer) { return peer.second.incarnation == node; });
  };
  const bool is_accepted = group != nullptr && get_state(probe.group) == State::kNeeded &&
                           group->get_part_entry_time() <= context_.now - probe.min_member_age &&
                           is_peer(probe.return_path.front()) &&
                           (probe.remaining_path.empty() || is_peer(probe.remaining_path.front()));
  if (!is_accepted || probe.remaining_path.empty()) {
    relay_.send_message(probe.return_path,
                        ProbeReply{probe.group, probe.nonce, is_accepted, probe.get_subject()});
    return;
  }
  const Incarnation next_hop = probe.remaining_path.front();
  probe.remaining_path.erase(probe.remaining_path.begin());
  probe.return_path.insert(probe.return_path.begin(), context_.self);
  relay_.send_message({next_hop}, probe);
}

void Retirement::handle_reply(const ProbeReply& reply) {
  const auto identity = identities_.find(reply.group);
  if (identity != identities_.end() && identity->second.pending_nonces.erase(reply.nonce) > 0 &&
      !reply.has_arrived) {
    cancel_attempt(identity->second);
  }
}

void Retirement::poll() {
  std::vector<GroupId> retired;
  const std::uint32_t stall_penalty = context_.has_reached(daemon_.stall_recovery_end) ? 0 : kStallPenalty;

  for (auto& [id, group] : groups_.get_memberships()) {
    if (group.role != MemberRole::kIdentity) {
      identities_.erase(id);
      set_rerouting(group, false);
      set_penalties(group, 0, stall_penalty);
      continue;
    }
    Identity& identity = identities_[id];
    if (identity.anchor_penalty == 0) {
      identity.anchor_penalty =
          kIdentityPenalty + static_cast<std::uint32_t>(context_.random.draw_below(kIdentityPenalty));
      identity.solicit_time =
          context_.now + context_.random.add_jitter(identity.solicit_backoff.get_interval());
    }
    if (poll_identity(group, identity) && !has_unready_peer(groups_, group) &&
        !groups_.get_permits().delays_retirement()) {
      context_.log_event("identity_retired", fmt::format("level {} group {:016x}", group.level, id));
      retired.push_back(id);
    } else {
      set_rerouting(group, identity.state == State::kRerouting);
      set_penalties(group, get_anchor_penalty(group, identity),
                    group.is_rerouting ? identity.transit_penalty : stall_penalty);
    }
  }
  for (const GroupId id : retired) {
    identities_.erase(id);
    groups_.detach_group(id);
  }
}

void Retirement::set_rerouting(Membership& group, bool is_rerouting) {
  if (std::exchange(group.is_rerouting, is_rerouting) != is_rerouting) context_.request_pass();
}

bool Retirement::poll_identity(Membership& group, Identity& identity) {
  const RouteScope& routes = group.routes;
  // A failed group without holders has no nodes to connect.
  identity.empty_timer.update(context_, group.is_empty());
  const bool is_pinned = !context_.has_reached(group.pinned_until);
  // The levels of a split part empty one after another, but wait for their lost holders only once.
  const bool is_abandoned = group.view.is_closed || group.failure_timer.has_lasted(context_, kRepairHoldTime);
  Duration empty_timeout = is_abandoned ? kEmptyGroupTimeout : kRepairHoldTime;
  // If the founder died before it sent any routes, no holder advertises itself until its repair has moved it.
  // That time counts from the failure, since the levels become identities one after another.
  constexpr Duration kUnreadyTimeout = kMaxRepairTime + kRepairHoldTime;
  if (!group.is_ready && !group.failure_timer.has_lasted(context_, kUnreadyTimeout))
    empty_timeout = kUnreadyTimeout;
  if (!is_pinned && identity.empty_timer.has_lasted(context_, empty_timeout)) return true;

  const bool must_stay = is_pinned || is_committee_member_(group.id);
  if (identity.state != State::kNeeded) {
    const bool has_new_peer = std::ranges::any_of(routes.get_peers(), [&](const auto& peer) {
      const auto known = identity.peers.find(peer.first);
      return known == identity.peers.end() || known->second != peer.second.handle;
    });
    const bool has_timed_out = context_.has_reached(identity.deadline);
    if (has_timed_out)
      identity.timeout_factor = std::min(2 * identity.timeout_factor, kMaxProbeTimeoutFactor);
    if (must_stay || has_new_peer || has_timed_out) cancel_attempt(identity);
  }
  if (must_stay) return false;
  if (routes.get_peers().empty()) return true;

  const bool is_leaf = routes.get_peers().size() == 1;
  if (is_leaf ? identity.state != State::kRerouting
              : identity.state == State::kRetiring && identity.pending_nonces.empty()) {
    enter_state(group, identity, State::kRerouting);
  } else if (identity.state == State::kNeeded && routes.is_bypassed(kAnchorDestination) &&
             context_.has_reached(identity.deadline)) {
    start_probes(group, identity);
  }
  // Adjacent identities often retire together, and must not each take the other for the remaining origin.
  return identity.state == State::kRerouting && group.is_rerouting &&
         confirm_outside_routes(groups_, group) &&
         (is_leaf ||
          (is_bypassed(routes, DestinationKind::kChild) && is_bypassed(routes, DestinationKind::kVoter) &&
           is_bypassed(routes, DestinationKind::kExport)));
}

void Retirement::enter_state(const Membership& group, Identity& identity, State state) {
  identity.state = state;
  identity.deadline = context_.schedule_pass(identity.timeout_factor *
                                             (state == State::kRetiring ? kProbeTimeout : kRerouteTimeout));
  identity.pending_nonces.clear();
  identity.peers.clear();
  for (const auto& [neighbor, peer] : group.routes.get_peers()) identity.peers[neighbor] = peer.handle;
}

void Retirement::start_probes(const Membership& group, Identity& identity) {
  const auto candidates = group.routes.get_candidates(kAnchorDestination);
  // Any node that all paths share connects the peers, so the probes end where the paths join.
  const Path& first_path = candidates.front().path;
  const auto junction = std::ranges::find_if(first_path, [&](Incarnation node) {
    return std::ranges::all_of(candidates, [&](const Route& route) { return contains(route.path, node); });
  });
  const auto has_other_anchor = [&](const Route& route) { return route.path.back() != first_path.back(); };
  if (std::ranges::any_of(candidates, has_other_anchor)) return;
  enter_state(group, identity, State::kRetiring);
  // Any two peers reach each other along their paths to the anchor. kFallbackCost would mark a split.
  const std::uint32_t bypass_cost = 2 * std::ranges::max_element(candidates, {}, &Route::cost)->cost;
  if (identity.timeout_factor > 1)
    identity.transit_penalty = std::min(kReroutePenalty + bypass_cost, kFallbackCost / 4 * 3);
  // Parallel links give one peer several candidates. Their probes would replace each other in the queue.
  std::set<Incarnation> probed_peers;
  for (const Route& route : candidates) {
    if (!probed_peers.insert(route.path.front()).second) continue;
    const std::uint64_t nonce = *identity.pending_nonces.insert(context_.random.draw_id()).first;
    relay_.send_message({route.path.front()},
                        Probe{group.id,
                              nonce,
                              {route.path.begin() + 1, std::ranges::find(route.path, *junction) + 1},
                              {context_.self},
                              get_min_member_age(group, context_.now)});
  }
}

std::uint32_t Retirement::get_anchor_penalty(const Membership& group, Identity& identity) {
  if (groups_.has_dependent_leaf(group)) return 0;
  if (identity.state == State::kNeeded && context_.has_reached(identity.solicit_time + kSolicitDuration)) {
    identity.solicit_backoff.increase();
    identity.solicit_time =
        context_.now + context_.random.add_jitter(identity.solicit_backoff.get_interval());
  }
  return identity.anchor_penalty + (context_.has_reached(identity.solicit_time) ? kSolicitPenalty : 0);
}

void Retirement::cancel_attempt(Identity& identity) {
  identity.state = State::kNeeded;
  identity.pending_nonces.clear();
  identity.deadline = context_.schedule_pass(context_.random.add_jitter(identity.retry_interval));
  // An attempt costs one probe per peer, and on a slow segment the probes themselves make it fail.
  identity.retry_interval =
      std::min<Duration>(2 * identity.retry_interval,
                         kRetryInterval / 2 * std::max<std::ptrdiff_t>(std::ssize(identity.peers) - 1, 1));
}

Retirement::State Retirement::get_state(GroupId group) const {
  const auto identity = identities_.find(group);
  return identity == identities_.end() ? State::kNeeded : identity->second.state;
}

}  // namespace vento
