#include "group/waves.hpp"

#include "routing/permit_table.hpp"

namespace vento {
namespace {

/// Such a wave travels with the view that announces the binding, ahead of the routes of the new parent.
bool is_announcement(const WaveRequest& request) {
  return request.kind == WaveKind::kBarrier && request.holder == 0;
}

/// A barrier through a mover proves that its members receive packets at their new locators. The switch does
/// so for those that have joined since.
bool awaits_activation(const DaemonState& daemon, const WaveRequest& request) {
  return daemon.is_activation_pending && (request.kind == WaveKind::kSwitch || is_announcement(request));
}

/// Returns whether the result of `request` allows the removal of a locator or of its routes, and so has to
/// cover every node.
bool needs_all_answers(const WaveRequest& request) {
  return request.kind == WaveKind::kSwitch || request.kind == WaveKind::kNetworkChange ||
         (request.kind == WaveKind::kBarrier && request.required_group == 0);
}

/// Returns whether this node is in a child that has switched from `group` to another parent. The reports of
/// that child omit it.
bool is_leaving_group(const GroupSet& groups, const Membership& group) {
  bool has_leaving_child = false;
  for (const auto& [id, child] : groups.get_memberships()) {
    for (const Binding& binding : child.view.holder.bindings) {
      if (!child.is_real() || binding.parent != group.id) continue;
      if (binding.state == BindingState::kActive || binding.state == BindingState::kAnnounced) return false;
      has_leaving_child = true;
    }
  }
  return has_leaving_child;
}

/// Returns whether `request` confirms a merge of a group of this node, which the announcement covers.
bool is_inside_merge(const GroupSet& groups, const WaveRequest& request) {
  return request.is_merge && groups.find_group(request.holder) != nullptr;
}

/// Returns the routes that the initiator of `request` relies on: those to a new network, or to and inside the
/// prefix that a mover has in `required_group`.
std::optional<ConfirmedRoutes> find_confirmed_routes(const GroupSet& groups, const WaveRequest& request,
                                                     Instant now) {
  if (request.kind == WaveKind::kNetworkChange) return {{Prefix{request.change.new_network}.to_ipv6()}};
  const Membership* group = groups.find_group(request.group);
  if (request.kind != WaveKind::kBarrier || group == nullptr || is_inside_merge(groups, request))
    return std::nullopt;
  for (const GroupAddress& address : group->addresses) {
    if (request.holder != 0) return {{address.prefix.get_child(request.position).to_ipv6(), now}};
    if (request.required_group != 0 && contains(address.group_ids, request.required_group))
      return {{address.prefix.to_ipv6(), now, request.is_merge}};
  }
  return std::nullopt;
}

bool is_ready_member(const NodeSummary& summary, GroupId group) {
  const MembershipSummary* membership = summary.find_membership(group);
  return membership != nullptr && membership->is_ready;
}

bool has_all_views(const GroupSet& groups, const Membership& group) {
  return std::ranges::all_of(groups.list_ancestors(group), &Membership::has_view);
}

std::size_t get_heap_size(const WaveResult& result) {
  std::size_t size = 0;
  for (const Contact& contact : result.contacts)
    size += sizeof(contact) + std::span(contact.path).size_bytes();
  return size;
}

/// Returns 0 for a result without contacts, which takes a few bytes.
std::size_t get_encoded_size(const WaveResult& result) {
  return result.contacts.empty() ? 0 : encode_message(result).size();
}

}  // namespace

WaveId Waves::start_wave(GroupId group, WaveKind kind, GroupId required_group) {
  return start_wave({0, group, kind, required_group});
}

WaveId Waves::start_wave(WaveKind kind, NetworkChange change) {
  return start_wave({.kind = kind, .change = change});
}

WaveId Waves::start_count(GroupId group, Instant baseline_time) {
  return start_wave({.group = group, .kind = WaveKind::kCount, .age = context_.now - baseline_time});
}

WaveId Waves::start_wave(WaveRequest request) {
  request.id = context_.random.draw_id();
  handle_batch(0, {.requests = {request}});
  context_.request_pass();
  return request.id;
}

std::optional<WaveResult> Waves::take_result(WaveId id) {
  auto result = results_.extract(id);
  if (!result && waves_.contains(id)) return std::nullopt;
  return result ? std::move(result.mapped()) : WaveResult{id, true};
}

void Waves::handle_batch(NeighborId neighbor, WaveBatch batch) {
  for (const WaveRequest& request : batch.requests) {
    const bool is_overloaded = neighbor != 0 && !has_capacity();
    if (!is_overloaded && seen_ids_.insert(request.id).second) {
      expiries_.emplace_back(context_.now + 2 * kWaveTimeout, request.id);
      waves_[request.id] = {request, neighbor, context_.now + kWaveTimeout, false, {neighbor}, {request.id}};
      continue;
    }
    const auto wave = waves_.find(request.id);
    // Two requests that cross on a link answer each other.
    if (wave != waves_.end() && wave->second.is_forwarded &&
        wave->second.neighbors.erase(neighbor) + wave->second.late_neighbors.erase(neighbor) > 0)
      continue;
    enqueue_result(neighbor, {request.id, is_overloaded});
    if (wave != waves_.end() && !wave->second.is_forwarded) wave->second.neighbors.insert(neighbor);
  }
  for (WaveResult& result : batch.results) {
    if (const auto stub = paused_stubs_.find(neighbor);
        stub != paused_stubs_.end() && stub->second.wave == result.id)
      stub->second.wave = 0;
    const auto found = waves_.find(result.id);
    if (found == waves_.end() || !found->second.is_forwarded ||
        found->second.neighbors.erase(neighbor) + found->second.late_neighbors.erase(neighbor) == 0)
      continue;
    if (result.is_provisional && needs_all_answers(found->second.request))
      found->second.late_neighbors.insert(neighbor);
    WaveResult& total = found->second.result;
    total.has_failed |= result.has_failed;
    total.has_established_member |= result.has_established_member;
    total.holder_count += result.holder_count;
    total.former_holder_count += result.former_holder_count;
    total.joiner_count += result.joiner_count;
    for (Contact& contact : result.contacts) {
      if (contact.path.size() >= kMaxPathLength / 2) continue;
      contact.path.insert(contact.path.begin(), links_.get_neighbor(neighbor).incarnation);
      ++contact.child_distance;
      merge_contact(total.contacts, std::move(contact));
    }
    update_result_size(found->second);
  }
}

WaveBatch Waves::take_batch(NeighborId neighbor) {
  constexpr std::size_t kMaxRecordCount = 64;
  WaveBatch batch;
  const auto outbox = outboxes_.find(neighbor);
  if (outbox == outboxes_.end()) return batch;
  auto& [requests, results] = outbox->second.batch;
  if (requests.size() > kMaxRecordCount)
    std::ranges::stable_partition(
        requests, [](const WaveRequest& request) { return request.kind == WaveKind::kSurvey; });
  std::size_t record_count = 0;
  for (; !requests.empty() && record_count++ < kMaxRecordCount; requests.pop_back())
    batch.requests.push_back(requests.back());
  std::size_t taken_size = batch.requests.size() * sizeof(WaveRequest);
  std::size_t encoded_size = 0;
  // Surveys can fill a link for longer than a move may wait. The newest of them is the likeliest to be of
  // use.
  std::ranges::stable_partition(results, [](const WaveResult& result) { return !result.contacts.empty(); });
  const auto is_held = [&](const WaveResult& result) {
    return result.routes && groups_.get_permits().delays_confirmation(neighbor, *result.routes);
  };
  const std::size_t held_count = results.size() - std::ranges::stable_partition(results, is_held).size();
  for (record_count = 0; results.size() > held_count && record_count < kMaxContacts; results.pop_back()) {
    encoded_size += get_encoded_size(results.back());
    if (encoded_size > kMaxEncodedResultSize) break;
    taken_size += sizeof(WaveResult) + get_heap_size(results.back());
    record_count += 1 + results.back().contacts.size();
    batch.results.push_back(std::move(results.back()));
  }
  outbox->second.size -= taken_size;
  total_outbox_size_ -= taken_size;
  if (requests.empty() && results.empty()) outboxes_.erase(outbox);
  return batch;
}

void Waves::pause_stub(NeighborId neighbor, const WaveRequest& request) {
  const Membership* group = groups_.find_group(request.group);
  const Membership* parent = groups_.find_group(request.required_group);
  const auto wave = waves_.find(request.id);
  if (!is_announcement(request) || group == nullptr || parent == nullptr || wave == waves_.end() ||
      !group->routes.has_exchange(neighbor) || !group->routes.is_stub(neighbor) ||
      !has_all_views(groups_, *parent) || groups_.get_permits().is_legacy(neighbor) ||
      !paused_stubs_.try_emplace(neighbor, PausedStub{request.id, context_.now}).second)
    return;
  wave->second.neighbors.erase(neighbor);
  // This call follows the passes of a poll.
  if (paused_stubs_.size() == 1 || wave->second.neighbors.empty()) context_.request_pass();
}

bool Waves::is_relaying_merge() const {
  return std::ranges::any_of(waves_, [&](const auto& entry) {
    const Wave& wave = entry.second;
    return wave.request.is_merge && is_announcement(wave.request) && wave.parent != 0 &&
           !context_.has_reached(wave.deadline - kWaveTimeout + kRetryInterval);
  });
}

void Waves::resume_stubs() {
  for (auto entry = paused_stubs_.begin(); entry != paused_stubs_.end();) {
    const auto [neighbor, stub] = *entry;
    const bool is_answered = stub.wave == 0;
    // A leaf that has got a second neighbor answers only once it has the routes.
    if ((is_answered && outboxes_.contains(neighbor)) || !groups_.get_global_routes().is_stub(neighbor) ||
        context_.has_reached(stub.start_time + (is_answered ? kDrainTime : kRequestTimeout))) {
      links_.request_transmission(neighbor);
      entry = paused_stubs_.erase(entry);
    } else {
      ++entry;
    }
  }
}

void Waves::add_neighbor(NeighborId neighbor) {
  for (const NetworkChange change : groups_.get_network_routes().list_recent_changes()) {
    const WaveRequest notice{
        .id = context_.random.draw_id(), .kind = WaveKind::kNetworkNotice, .change = change};
    if (!enqueue_request(neighbor, notice)) break;
  }
}

void Waves::set_suspect(NeighborId neighbor, bool is_suspect) {
  if (is_suspect) {
    suspicion_times_.try_emplace(neighbor, context_.now);
  } else {
    suspicion_times_.erase(neighbor);
  }
}

void Waves::remove_neighbor(NeighborId neighbor) {
  suspicion_times_.erase(neighbor);
  paused_stubs_.erase(neighbor);
  first_networks_.erase(neighbor);
  if (const auto outbox = outboxes_.extract(neighbor)) total_outbox_size_ -= outbox.mapped().size;

  std::erase_if(waves_, [&](const auto& wave) {
    if (wave.second.parent != neighbor) return false;
    partial_result_size_ -= wave.second.result_size;
    return true;
  });
  for (auto& [id, wave] : waves_) {
    if (wave.neighbors.erase(neighbor) > 0 && wave.is_forwarded) wave.result.has_failed = true;
    wave.late_neighbors.erase(neighbor);
  }
}

void Waves::poll(Instant earliest_switch_answer) {
  for (; !expiries_.empty() && expiries_.front().first <= context_.now; expiries_.pop_front()) {
    seen_ids_.erase(expiries_.front().second);
    results_.erase(expiries_.front().second);
  }
  for (const NetworkChange change : groups_.get_network_routes().take_due_changes())
    start_wave(WaveKind::kNetworkNotice, change);
  for (auto entry = waves_.begin(); entry != waves_.end();) {
    Wave& wave = entry->second;
    if (!wave.is_forwarded && wave.request.change.old_network != 0) {
      poll_network_wave(wave);
    } else if (!wave.is_forwarded && (is_announcement(wave.request) || is_ready(wave.request))) {
      forward_wave(wave);
      // The answer waits for the updates of the correspondents, which begin in the next pass.
      if (wave.request.kind == WaveKind::kSwitch && groups_.end_switch_delay()) break;
    }
    if (wave.is_forwarded) skip_silent_neighbors(wave);
    const bool is_answered =
        wave.is_forwarded && wave.neighbors.empty() && !awaits_activation(daemon_, wave.request) &&
        (!is_announcement(wave.request) || can_answer_announcement(wave)) &&
        (wave.request.kind != WaveKind::kSwitch || context_.has_reached(earliest_switch_answer));
    const bool is_complete = is_answered && wave.late_neighbors.empty();
    if (is_answered && !is_complete) send_provisional_result(wave);
    if (is_complete || context_.has_reached(wave.deadline)) {
      wave.result.has_failed |= !is_complete;
      partial_result_size_ -= wave.result_size;
      finish_wave(wave);
      entry = waves_.erase(entry);
    } else {
      ++entry;
    }
  }
  resume_stubs();
}

void Waves::skip_silent_neighbors(Wave& wave) {
  for (const auto& [neighbor, time] : suspicion_times_) {
    if (!wave.neighbors.contains(neighbor) || !context_.has_reached(time + kWaveSuspicionTimeout)) continue;
    // A false suspicion outlasts the answer that refutes it. No event reports a silence.
    if (links_.is_silent(neighbor)) {
      wave.neighbors.erase(neighbor);
      if (wave.request.kind == WaveKind::kNetworkChange ||
          (needs_all_answers(wave.request) && is_only_next_hop(neighbor)))
        wave.late_neighbors.insert(neighbor);
    } else {
      context_.schedule_pass(kWaveSuspicionTimeout / 4);
    }
  }
}

bool Waves::is_only_next_hop(NeighborId neighbor) const {
  return std::ranges::any_of(groups_.get_memberships(), [&](const auto& entry) {
    return std::ranges::count(entry.second.routes.list_routes(DestinationKind::kChild), neighbor,
                              &Route::next_hop) > 0;
  });
}

// A leaf needs only the prefixes in any move. Its hub sends it the routes ahead of the Switch wave.
bool Waves::can_answer_announcement(const Wave& wave) const {
  const Membership* required = groups_.find_group(wave.request.required_group);
  return is_ready(wave.request) || ((own_summary_.is_leaf || wave.request.is_merge) && wave.parent != 0 &&
                                    has_all_views(groups_, *required));
}

bool Waves::is_ready(const WaveRequest& request) const {
  if (is_inside_merge(groups_, request)) return true;
  const Membership* required = groups_.find_group(request.required_group);
  // A route to the previous holder of the position may still be preferred to the new one.
  if (required != nullptr && request.holder != 0) {
    const Route* route = required->routes.find_route({DestinationKind::kChild, request.position});
    if (route == nullptr || route->value != request.holder) return false;
  }
  // A failed group that an ancestor is leaving may never become ready.
  return required == nullptr ||
         std::ranges::all_of(groups_.list_ancestors(*required), [&](const Membership* group) {
           return group->is_ready ||
                  (group->is_failed() && group != required &&
                   (group->routes.get_peers().empty() || groups_.get_ancestry(required->id).is_complete()));
         });
}

void Waves::forward_wave(Wave& wave) {
  const NeighborSet senders = std::exchange(wave.neighbors, {});
  wave.is_forwarded = true;
  const Membership* group = groups_.find_group(wave.request.group);
  if (group != nullptr && wave.request.kind == WaveKind::kCount) {
    if (group->is_detour) return;
    const bool is_counted = group->is_holder() && !is_leaving_group(groups_, *group);
    wave.result.holder_count = is_counted ? 1 : 0;
    wave.result.former_holder_count =
        is_counted && group->holder_time <= context_.now - wave.request.age ? 1 : 0;
    const auto& former = groups_.get_former_memberships();
    if (!former || !contains(former->groups, group->id))
      wave.result.joiner_count = wave.result.holder_count - wave.result.former_holder_count;
  }
  // The members of a former root belong to its new parent before they have heard of it.
  for (; group != nullptr; group = groups_.find_former_root(*group))
    forward_to_peers(wave, group->routes, senders, wave.request.skips_stubs);
  // So do those of the holder. Without them, the wave would take long paths around the members that are late.
  if (const Membership* holder = groups_.find_group(wave.request.holder))
    forward_to_peers(wave, holder->routes, senders, true);
}

void Waves::poll_network_wave(Wave& wave) {
  NetworkRoutes& networks = groups_.get_network_routes();
  const NetworkChange change = wave.request.change;
  using enum NetworkRoutes::ChangeState;
  const WaveKind kind = wave.request.kind;
  const bool is_needed = kind == WaveKind::kNetworkNotice
                             ? wave.parent == 0
                             : networks.is_admitted(change.old_network) && !networks.is_confirmed(change);
  if (!is_needed) {
    networks.record_change(change, kPending);
  } else if (kind == WaveKind::kNetworkConfirmed) {
    networks.require_network(change.new_network);
    networks.record_change(change, kConfirmed);
  } else if (kind == WaveKind::kNetworkChange) {
    networks.record_change(change, kForwarded);
    networks.remove_confirmations(change.new_network);
    // Only merges free admissions, so the holder may switch, but has to keep its old locators.
    if (!networks.require_network(change.new_network)) {
      send_provisional_result(wave);
      context_.schedule_pass(kNetworkAdmissionInterval);
    }
    if (!networks.has_route(change.new_network)) return;
  }
  NeighborSet informed = std::exchange(wave.neighbors, {});
  wave.is_forwarded = true;
  if (!is_needed || (wave.parent != 0 && !networks.must_notify_neighbors(change))) return;
  const RouteScope& routes = groups_.get_global_routes();
  // A leaf installs the route to a large network before it acknowledges that packet.
  if (const Route* route = routes.find_route({DestinationKind::kNetwork, change.new_network});
      route != nullptr && route->value == kLargeNetwork && kind == WaveKind::kNetworkChange) {
    for (const auto& [neighbor, peer] : routes.get_peers()) {
      if ((routes.is_stub(neighbor) && routes.has_sent_route(neighbor, *route) &&
           links_.is_acknowledged(neighbor)) ||
          ends_network_change(neighbor, change))
        informed.insert(neighbor);
    }
  }
  forward_to_peers(wave, routes, informed, false);
}

// See NetworkRoutes::must_notify_neighbors, which the neighbor would apply a round trip of the bridge later.
bool Waves::ends_network_change(NeighborId neighbor, NetworkChange change) const {
  const auto first = first_networks_.find(neighbor);
  return first != first_networks_.end() && first->second == change.new_network &&
         groups_.get_summaries().at(neighbor).network.id == change.new_network &&
         own_summary_.network.id == change.old_network &&
         !groups_.get_global_routes().has_candidate({DestinationKind::kNetwork, change.old_network},
                                                    neighbor);
}

void Waves::forward_to_peers(Wave& wave, const RouteScope& scope, const NeighborSet& senders,
                             bool skips_stubs) {
  for (const auto& [neighbor, peer] : scope.get_peers()) {
    if (senders.contains(neighbor) || wave.neighbors.contains(neighbor)) continue;
    // A leaf that is not ready in the group forwards as before, and its first routes will have this change.
    const bool is_new_leaf = skips_stubs && wave.request.is_merge &&
                             peer.export_filter == ExportFilter::kNone && !peer.is_complete &&
                             !is_ready_member(groups_.get_summaries().at(neighbor), wave.request.group);
    if (is_new_leaf || (skips_stubs && scope.is_stub(neighbor))) continue;
    if (enqueue_request(neighbor, wave.request)) {
      wave.neighbors.insert(neighbor);
    } else {
      wave.result.has_failed = true;
    }
  }
}

void Waves::finish_wave(Wave& wave) {
  // An established node has been in the mesh for long enough to have correspondents.
  const bool is_established = daemon_.is_restarted || context_.now - context_.start_time >= kStartupPeriod;
  wave.result.has_established_member |= wave.request.kind == WaveKind::kSwitch && is_established;
  const Membership* group = groups_.find_group(wave.request.group);
  if (group != nullptr && wave.request.kind == WaveKind::kSurvey)
    add_local_contacts(*group, wave.result.contacts);
  wave.result.routes = find_confirmed_routes(groups_, wave.request, context_.now);
  send_result(wave.parent, std::move(wave.result));
}

void Waves::send_provisional_result(Wave& wave) {
  if (std::exchange(wave.has_provisional_result, true)) return;
  send_result(wave.parent, {.id = wave.request.id,
                            .has_failed = wave.result.has_failed,
                            .has_established_member = true,
                            .is_provisional = true});
}

void Waves::send_result(NeighborId parent, WaveResult result) {
  if (parent != 0) {
    enqueue_result(parent, std::move(result));
  } else {
    const WaveId id = result.id;
    results_[id] = std::move(result);
    context_.request_pass();
  }
}

void Waves::add_local_contacts(const Membership& group, std::vector<Contact>& contacts) {
  const Ancestry ancestry = groups_.get_ancestry(context_.self);
  HolderId child = 0;
  if (contains(ancestry.groups, &group))
    child = group.level == 1 ? context_.self : ancestry.groups[group.level - 2]->id;
  // A contact behind connectivity identities gets the nearest real child.
  for (Contact& contact : contacts) {
    if (contact.child == 0) {
      contact.child = child;
      contact.child_distance = 0;
    }
  }
  const bool needs_identity =
      child == 0 || (group.level == 1 && !group.routes.is_bypassed(kAnchorDestination));
  const NetworkId network_id = groups_.get_ancestry(group.id).network.id;
  const auto add_contacts = [&](const NodeSummary& summary, const Path& path, bool is_slow) {
    if (summary.network.id != network_id) return;
    for (const MembershipSummary& other : summary.memberships) {
      if (other.level != group.level || other.id == group.id || !other.is_joinable) continue;
      merge_contact(contacts, {other.id, other.free_slot_count, path, child, 0, needs_identity, is_slow});
    }
  };
  add_contacts(own_summary_, {}, false);
  for (const auto& [neighbor, summary] : groups_.get_summaries()) {
    const NeighborInfo& info = links_.get_neighbor(neighbor);
    add_contacts(summary, {info.incarnation}, info.round_trip_time >= kSlowRoundTrip);
  }
}

// Ties are broken at random, so that a search that is repeated after a conflict finds other children.
void Waves::merge_contact(std::vector<Contact>& contacts, Contact contact) {
  const auto known = std::ranges::find(contacts, contact.group, &Contact::group);
  if (known != contacts.end()) {
    const bool is_tie = contact.needs_identity == known->needs_identity;
    if (is_tie ? context_.random.draw_below(2) == 0 : known->needs_identity) *known = std::move(contact);
  } else if (contacts.size() < kMaxContacts) {
    contacts.push_back(std::move(contact));
  } else if (Contact& victim = contacts[context_.random.draw_below(kMaxContacts)];
             victim.free_slot_count <= contact.free_slot_count) {
    victim = std::move(contact);
  }
}

void Waves::update_result_size(Wave& wave) {
  partial_result_size_ -= wave.result_size;
  wave.result_size = get_heap_size(wave.result);
  if (partial_result_size_ + wave.result_size > kMaxPartialResultSize) {
    wave.result = {.id = wave.request.id,
                   .has_failed = true,
                   .has_established_member = wave.result.has_established_member};
    wave.result_size = 0;
  }
  partial_result_size_ += wave.result_size;
}

WaveBatch* Waves::reserve_outbox(NeighborId neighbor, std::size_t size) {
  links_.request_transmission(neighbor);
  Outbox& outbox = outboxes_[neighbor];
  if (!kWaveOutboxBudget.can_add(size, outbox.size, total_outbox_size_)) return nullptr;
  outbox.size += size;
  total_outbox_size_ += size;
  return &outbox.batch;
}

bool Waves::enqueue_request(NeighborId neighbor, const WaveRequest& request) {
  WaveBatch* outbox = reserve_outbox(neighbor, sizeof(request));
  if (outbox != nullptr) outbox->requests.push_back(request);
  return outbox != nullptr;
}

void Waves::enqueue_result(NeighborId neighbor, WaveResult result) {
  if (get_encoded_size(result) > kMaxEncodedResultSize)
    result = {.id = result.id, .has_failed = true, .has_established_member = result.has_established_member};
  if (WaveBatch* outbox = reserve_outbox(neighbor, sizeof(result) + get_heap_size(result)))
    outbox->results.push_back(std::move(result));
}

}  // namespace vento
