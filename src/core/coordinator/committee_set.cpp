#include "coordinator/committee_set.hpp"

#include <fmt/format.h>

namespace vento {

CommitteeSet::CommitteeSet(const Services& services) : services_(services), context_(services.context) {
  Relay& relay = services.relay;
  relay.set_handler<ConsensusMessage>([this](const ConsensusMessage& message, const Path& return_path) {
    const bool is_invitation = message.body.kind == ReplicaMessage::Kind::kAppend &&
                               !message.body.value.empty() &&
                               services_.groups.find_group(message.group) != nullptr;
    if ((is_invitation || entries_.contains(message.group)) && has_capacity_for(message))
      add_entry(message.group).member.handle_message(message.body, return_path);
  });
  relay.set_handler<SlotRequest>([this](const SlotRequest& request, const Path& return_path) {
    if (handle_partner_reclaim(request, return_path)) return;
    if (Coordinator* coordinator = find_coordinator(request.group)) {
      coordinator->handle_request(request, return_path);
    } else if (request.is_join()) {
      services_.relay.send_message(return_path,
                                   SlotReply{SlotReply::Result::kUnavailable, request.holder, request.grant});
    }
  });
  relay.set_handler<ReservationRequest>([this](const ReservationRequest& request, const Path& return_path) {
    Coordinator* coordinator = find_coordinator(request.group);
    ReservationReply reply{request.search, request.group, ReservationReply::Result::kOutdated,
                           request.plan_index};
    if (coordinator != nullptr) reply = coordinator->get_allocator().answer_reservation(request);
    if (request.lifetime != Duration{}) services_.relay.send_message(return_path, reply);
  });
  const auto pass_to_planner = [this](const SearchId& id, const auto&... arguments) {
    if (Coordinator* origin = find_coordinator(id.origin)) origin->get_planner().handle_reply(arguments...);
  };
  relay.set_handler<SurveyReply>(
      [=](const SurveyReply& reply, const Path&) { pass_to_planner(reply.search, reply); });
  relay.set_handler<SiblingReply>(
      [=](const SiblingReply& reply, const Path&) { pass_to_planner(reply.division, reply); });
  relay.set_handler<ReservationReply>([=](const ReservationReply& reply, const Path& return_path) {
    pass_to_planner(reply.search, reply, return_path);
  });
}

// A reclaim that names the partner's grant comes from a later daemon on the partner's kernel, as in
// SlotAllocator::reclaim_slot.
bool CommitteeSet::handle_partner_reclaim(const SlotRequest& request, const Path& return_path) {
  if (request.operation != SlotRequest::Operation::kReclaim || !request.previous_locator ||
      !is_committee_member(request.group))
    return false;
  const Replica& replica = entries_.at(request.group).member.get_replica();
  const Membership* group = services_.groups.find_group(request.group);
  const auto locator = Prefix::from_ipv6({*request.previous_locator, 128});
  if ((!replica.is_paired() && !replica.is_pair_leader()) || group == nullptr || !locator ||
      !group->has_locator_prefix(*locator))
    return false;
  const std::vector<Slot> slots = list_slots(request.group);
  const auto slot = std::ranges::find(slots, locator->get_position(0), &Slot::position);
  if (slot == slots.end() || slot->holder == request.holder || slot->holder == context_.self ||
      !contains(replica.get_voters(), slot->holder))
    return false;
  if (request.replaced_grant == slot->grant) {
    const Instant exit_time = context_.now - (request.uptime - request.uptime / kClockDriftDivisor);
    for (auto& [id, entry] : entries_) {
      entry.member.get_replica().remove_exited_partner(slot->holder, exit_time);
      entry.gate.open();
    }
    // Without a takeover, an answer would only make the sender repeat its request.
    if (contains(replica.get_voters(), slot->holder)) return true;
  }
  // The sender repeats its request at once, for the new coordinator.
  services_.relay.send_message(return_path, SlotReply{.result = SlotReply::Result::kOccupied,
                                                      .holder = request.holder,
                                                      .grant = request.grant,
                                                      .current_grant = slot->grant});
  return true;
}

// Consensus tolerates the loss of any message, but not a voter that forgets its votes early.
bool CommitteeSet::has_capacity_for(const ConsensusMessage& message) const {
  const auto get_value_size = [](const Entry& entry) {
    return entry.member.get_replica().get_value().size();
  };
  const auto known = entries_.find(message.group);
  if (known == entries_.end() && entries_.size() >= kMaxCommitteeMemberships) return false;
  const std::size_t old_size = known != entries_.end() ? get_value_size(known->second) : 0;
  const ReplicaMessage& body = message.body;
  const auto kept_size =
      std::min<std::uint64_t>(old_size, std::uint64_t{body.prefix_size} + body.suffix_size);
  const std::size_t new_size = body.value.size() + static_cast<std::size_t>(kept_size);
  if (new_size <= old_size) return true;
  std::size_t total_size = 0;
  for (const auto& [id, entry] : entries_) total_size += get_value_size(entry);
  return kReplicaValueBudget.can_add(new_size - old_size, old_size, total_size);
}

CommitteeSet::Entry& CommitteeSet::add_entry(GroupId group) {
  Entry& entry =
      entries_.try_emplace(group, Entry{{context_, services_.groups, services_.relay, group}}).first->second;
  entry.gate.open();
  return entry;
}

void CommitteeSet::poll() {
  sibling_founder_.poll();
  join_planner_.poll();
  // The timeouts of elections and requests depend on it.
  const Duration round_trip = services_.relay.get_saturated_round_trip();
  const bool has_new_round_trip = std::exchange(saturated_round_trip_, round_trip) != round_trip;
  for (auto& [id, entry] : entries_) {
    const Membership* group = services_.groups.find_group(id);
    if (has_new_round_trip || services_.daemon.is_shutting_down ||
        (entry.coordinator && !entry.coordinator->is_steady()))
      entry.gate.open();
    const auto get_state = [&, &entry = entry] {
      return std::tuple(entry.member.get_replica().get_term(), entry.member.is_coordinator(),
                        entry.coordinator ? entry.coordinator->get_table() : SlotTable{});
    };
    const std::uint64_t input_version =
        group != nullptr ? (std::uint64_t{group->handle} << 32) + group->version : 0;
    entry.gate.poll(
        context_, input_version, [&, id = id, &entry = entry] { poll_entry(id, entry); }, get_state);
  }
  std::erase_if(entries_, [](const auto& entry) { return entry.second.member.has_expired(); });
}

void CommitteeSet::poll_entry(GroupId id, Entry& entry) {
  poll_member(id, entry);
  if (entry.coordinator && entry.member.is_coordinator())
    entry.coordinator->poll(services_.daemon.is_shutting_down);
  if (services_.daemon.is_shutting_down && entry.coordinator && entry.coordinator->is_irreplaceable() &&
      services_.groups.find_group(id)->is_real())
    services_.groups.select_deputy();
}

void CommitteeSet::poll_member(GroupId id, Entry& entry) {
  Membership* group = services_.groups.find_group(id);
  Replica& replica = entry.member.get_replica();
  if (entry.coordinator && !is_coordinator_current(id, entry)) {
    if (entry.coordinator->get_term() == replica.get_term()) replica.step_down();
    // The successor does not know of a request in progress, so its slot would stay unused until it expires.
    entry.coordinator->get_mover().cancel_request();
    entry.coordinator->get_allocator().dismiss_joiners();
    entry.coordinator.reset();
  }
  entry.member.poll(services_.daemon.is_shutting_down);
  if (group == nullptr) return;
  group->routes.set_origin({kAnchorDestination}, entry.member.is_coordinator());
  if (entry.coordinator || !entry.member.is_coordinator()) return;
  if (auto table = decode_message<SlotTable>(replica.get_value())) {
    std::vector<Position> positions(table->slots.size());
    std::ranges::transform(table->slots, positions.begin(), &Slot::position);
    entry.coordinator =
        std::make_unique<Coordinator>(services_, *this, entry.member, *group, std::move(*table));
    entry.handle = group->handle;
    context_.log_event("coordinator", fmt::format("level {} group {:016x}, term {}, slots [{}]", group->level,
                                                  id, replica.get_term(), fmt::join(positions, " ")));
  }
}

Coordinator* CommitteeSet::find_coordinator(GroupId group) {
  const auto found = entries_.find(group);
  if (found == entries_.end() || !found->second.coordinator || !is_coordinator_current(group, found->second))
    return nullptr;
  found->second.gate.open();
  return found->second.coordinator.get();
}

bool CommitteeSet::is_coordinator_current(GroupId id, const Entry& entry) const {
  const Membership* group = services_.groups.find_group(id);
  const Replica& replica = entry.member.get_replica();
  return group != nullptr && group->handle == entry.handle && replica.get_role() == Replica::Role::kLeader &&
         replica.get_term() == entry.coordinator->get_term();
}

bool CommitteeSet::is_committee_member(GroupId group) const {
  const auto entry = entries_.find(group);
  return entry != entries_.end() && entry->second.member.is_active();
}

std::vector<Slot> CommitteeSet::list_slots(GroupId group) const {
  if (!is_committee_member(group)) return {};
  return decode_message<SlotTable>(entries_.at(group).member.get_replica().get_value())
      .value_or(SlotTable{})
      .slots;
}

bool CommitteeSet::has_handed_over() const {
  return std::ranges::all_of(entries_, [&](const auto& item) {
    const auto& [id, entry] = item;
    const Membership* group = services_.groups.find_group(id);
    return !entry.member.is_active() || group == nullptr || group->is_failed() ||
           (entry.coordinator && entry.coordinator->is_irreplaceable() &&
            (services_.groups.get_deputy() == 0 || !group->is_real()));
  });
}

void CommitteeSet::found_group(GroupId id, int level, const SlotTable& table) {
  if (entries_.contains(id) || services_.groups.found_group(id, level) == nullptr) return;
  Entry& entry = add_entry(id);
  entry.member.get_replica().found_committee(encode_message(table));
  poll_member(id, entry);
}

GroupId CommitteeSet::found_network() {
  const NetworkId network_id = context_.random.draw_id();
  const GroupId id = derive_group_id(network_id, 1);
  context_.log_event("network_founded", fmt::format("{:016x}", network_id));
  found_group(id, 1, {.holder = {{{.network_id = network_id, .grant = context_.random.draw_id()}}}});
  return id;
}

GroupId CommitteeSet::found_sibling(int level) {
  const GroupId id = context_.random.draw_id();
  if (entries_.size() < kMaxCommitteeMemberships) found_group(id, level, {});
  return id;
}

SiblingProgress CommitteeSet::place_sibling(GroupId sibling, GroupId group, GroupPurpose purpose) {
  const Ancestry ancestry = services_.groups.get_ancestry(group);
  GroupId parent = ancestry.groups.empty() ? group : ancestry.groups.front()->id;
  // The coordinator of a root elsewhere adds the level when it gets the request.
  if (!ancestry.is_complete() ||
      (ancestry.groups.empty() && find_coordinator(sibling) != nullptr && add_parent_level(group)))
    parent = 0;
  return place_group(
      {.reason = MoveReason::kJoin, .holder = sibling, .destination = parent, .purpose = purpose});
}

SiblingProgress CommitteeSet::place_group(const MoveOrder& order) {
  Coordinator* coordinator = find_coordinator(order.holder);
  if (coordinator == nullptr || coordinator->get_table().is_closed) return SiblingProgress::kFailed;
  if (services_.groups.get_ancestry(order.holder).is_complete()) return SiblingProgress::kPlaced;
  Mover& mover = coordinator->get_mover();
  if (mover.was_refused_within(kRefusalLifetime)) return SiblingProgress::kRefused;
  if (order.destination != 0 && mover.is_idle() && coordinator->get_table().holder.bindings.empty())
    mover.handle_order(order, {});
  return SiblingProgress::kPending;
}

bool CommitteeSet::add_parent_level(GroupId root) {
  Coordinator* coordinator = find_coordinator(root);
  if (coordinator != nullptr) coordinator->add_parent_level();
  return coordinator != nullptr;
}

bool CommitteeSet::lacks_voters(GroupId group) const {
  const auto entry = entries_.find(group);
  return entry != entries_.end() && entry->second.coordinator &&
         entry->second.member.get_replica().get_voters().size() < kMinRedundantVoters;
}

SlotAllocator* CommitteeSet::find_allocator(GroupId group) {
  Coordinator* coordinator = find_coordinator(group);
  return coordinator != nullptr ? &coordinator->get_allocator() : nullptr;
}

}  // namespace vento
