#include "directory/directory.hpp"

#include <fmt/core.h>

#include "directory/rendezvous.hpp"

namespace vento {

Directory::Directory(Context& context, LinkLayer& links, const GroupSet& groups,
                     const KernelTable& kernel_table, Relay& relay, const NodeKey& key, bool is_key_stored)
    : context_(context),
      groups_(groups),
      endpoint_{context, {key, context.self, context.start_time}},
      publisher_(endpoint_, groups, relay),
      store_(endpoint_, groups, relay),
      forwarder_(endpoint_, links, groups, kernel_table, relay),
      search_router_(context.self, links, groups, forwarder_),
      locator_monitor_(context, groups, kernel_table, resolver_),
      is_key_stored_(is_key_stored) {
  relay.set_handler<Publication>([this](const Publication& publication, const Path&) {
    store_.handle_publication(publication);
    if (next_placement_ == kNever) schedule_placement();
  });
}

void Directory::restore_state(const StoredDirectoryState& state) {
  endpoint_.keys.restore_tickets(state.tickets);
  announcer_.restore_count(state.correspondent_count, !is_key_origin_confirmed_);
}

void Directory::persist_ticket(StableId id) {
  if (endpoint_.keys.persist_ticket(id)) context_.request_pass();
}

bool Directory::holds_locator() const { return find_own_locator(groups_).has_value(); }

StoredDirectoryState Directory::get_stored_state() const {
  return {endpoint_.keys.get_persistent_tickets(), announcer_.get_stored_count()};
}

void Directory::adopt_route(const Ipv6Prefix& prefix, const Ipv6Address& locator) {
  const std::optional<StableId> id = parse_stable_id(prefix.address);
  if (!id || !is_locator_address(locator) || !resolver_.adopt_route(*id, locator))
    endpoint_.output.routes[prefix] = std::nullopt;
}

void Directory::adopt_correspondents(const std::map<Ipv6Prefix, Ipv6Address>& locators) {
  for (const auto& [prefix, locator] : locators) {
    const std::optional<StableId> id = parse_stable_id(prefix.address);
    const bool is_known = id && resolver_.find_locator(*id);
    if (!id || !is_locator_address(locator) || !resolver_.adopt_correspondent(*id, locator)) {
      endpoint_.output.correspondents[prefix] = std::nullopt;
    } else if (!is_known) {
      move_notifier_.add_correspondent(*id, context_.now);
    }
  }
  for (const StableId id : resolver_.list_correspondents()) {
    if (!locators.contains(get_stable_prefix(id))) resolver_.store_correspondent(id);
  }
}

void Directory::set_address_active(bool is_active) {
  if (is_active == endpoint_.signer.is_address_active()) return;
  endpoint_.signer.set_address_active(is_active);
  context_.request_pass();
  if (is_active && next_republication_ != kNever) schedule_clone_search(0);
}

void Directory::restore_key(Instant now, const NodeKey& key) {
  context_.now = now;
  is_key_stored_ = true;
  set_key(key);
  endpoint_.signer.set_key_time(now);
  endpoint_.tentative_end = now + kTentativePeriod;
  context_.log_event("key_loaded", "the state file has become readable; the stable address is " +
                                       format_address(get_stable_address(get_id())));
  if (!endpoint_.signer.has_locator()) return;
  recovery_.start_searches();
  schedule_clone_search(0);
}

void Directory::receive_user_packet(Instant now, ByteSpan packet, Duration age) {
  context_.now = now;
  resolver_.handle_user_packet(packet, age);
}

void Directory::receive_datagram(Instant now, ByteSpan payload) {
  context_.now = now;
  const auto message = decode_message<DirectMessage>(payload);
  if (message) {
    handle_message(*message, Transport::kDatagram);
  } else {
    ++endpoint_.counters.refused_message_count;
  }
}

void Directory::handle_relayed_copy(LookupForwarder::Arrival arrival) {
  const RelayedDatagram& datagram = arrival.datagram;
  const auto matches_locator = [&](const GroupAddress& address) {
    return address.prefix.to_ipv6().address == datagram.locator;
  };
  if (datagram.locator != endpoint_.signer.get_record().locator &&
      std::ranges::none_of(groups_.get_own_addresses(), matches_locator)) {
    forwarder_.send_datagram(std::move(arrival.datagram), arrival.sender);
  } else if (datagram.is_only_copy) {
    handle_message(datagram.message, Transport::kRelayed);
  } else if (datagram.has_crossed_lossy_link &&
             !(datagram.message.is_bare_query() && resolver_.has_answered(*datagram.message.query))) {
    handle_message(datagram.message, Transport::kBoth);
  }
}

void Directory::handle_message(DirectMessage message, Transport transport) {
  if (!endpoint_.signer.has_locator()) return;
  resolver_.expand_tagged_fields(message, transport);
  if (message.publication_token != 0) publisher_.handle_acknowledgment(message.publication_token);
  // An answer may carry the reverse query, whose requester is then already resolved.
  if (message.answer) handle_answer(message);
  if (message.queue_notice) resolver_.handle_queue_notice(*message.queue_notice);
  if (message.acknowledgment) move_notifier_.handle_acknowledgment(*message.acknowledgment);
  if (message.registration) registry_.handle_registration(*message.registration);
  if (message.registry_query) registry_.forward_query(*message.registry_query);
  // The host may have no ingress filter either, so only replies to this node's messages count.
  if (!endpoint_.signer.is_address_active()) return;
  if (message.query && message.query->target == get_id()) resolver_.handle_query(*message.query);
  if (message.update && !locator_monitor_.is_premature(*message.update))
    resolver_.handle_update(*message.update, transport);
  if (message.update) move_notifier_.handle_update(message.update->get_owner());
  if (message.clone_hint) clone_detector_.handle_hint(*message.clone_hint);
  if (message.correspondents_owner == get_id()) recovery_.handle_correspondents(message.correspondents);
}

void Directory::receive_unreachable_error(const Ipv6Prefix& prefix) {
  if (const std::optional<StableId> id = parse_stable_id(prefix.address))
    resolver_.handle_unreachable_locator(*id);
}

bool Directory::is_group_member(Incarnation incarnation) const {
  const Membership* group = find_own_group(groups_, 1);
  return group != nullptr &&
         std::ranges::any_of(group->routes.list_routes(DestinationKind::kChild), [&](const Route* route) {
           return route->value == incarnation && !route->is_last_resort();
         });
}

void Directory::handle_answer(const DirectMessage& message) {
  const LocatorRecord& answer = *message.answer;
  const Duration echoed_timestamp = message.echoed_timestamp;
  if (answer.get_owner() != get_id()) {
    if (locator_monitor_.is_premature(answer)) return;
    const Incarnation predecessor = resolver_.find_incarnation(answer.get_owner());
    resolver_.handle_answer(
        answer, echoed_timestamp, message.is_tentative,
        message.is_tentative && predecessor != answer.incarnation && is_group_member(predecessor));
    move_notifier_.handle_answer(answer.get_owner(), echoed_timestamp);
    // The owner knows this node only by its previous key.
    if (echoed_timestamp > 0s && echoed_timestamp <= key_change_uptime_)
      resolver_.confirm_locator(answer.get_owner());
  } else if (clone_detector_.handle_answer(answer)) {
    replace_key(answer);
  }
}

Resolution Directory::resolve_id(Instant now, StableId id) {
  context_.now = now;
  return resolver_.resolve_id(id);
}

Resolution Directory::route_id(Instant now, StableId id, const std::optional<Ipv6Address>& hint) {
  context_.now = now;
  return resolver_.route_id(id, hint);
}

void Directory::handle_searches() {
  while (const std::optional<Search> search = forwarder_.take_search()) {
    const Query& query = search->query;
    if (query.target == get_id() && query.requester_incarnation != context_.self &&
        endpoint_.signer.has_locator() && endpoint_.signer.is_address_active())
      resolver_.handle_query(query);
    store_.handle_query(query);
    search_router_.forward_search(*search);
  }
}

void Directory::handle_stall() {
  if (next_republication_ != kNever && first_clone_search_ == kNever)
    schedule_clone_search(get_network_node_count());
}

std::optional<BlockMove> Directory::find_block_move() const {
  const std::vector<GroupAddress>& addresses = groups_.get_own_addresses();
  // An export shows that some members may be cut off from their block.
  if (addresses.size() != 2 ||
      addresses[1].prefix.to_ipv6().address != endpoint_.signer.get_record().locator ||
      !groups_.get_global_routes().list_routes(DestinationKind::kExport).empty())
    return std::nullopt;
  const GroupAddress& next = addresses[0];
  const GroupAddress& previous = addresses[1];
  for (int level = 1; level < kTopLevel; ++level) {
    const GroupId id = next.group_ids.at(level - 1);
    if (id != previous.group_ids.at(level - 1) ||
        next.prefix.get_position(level - 1) != previous.prefix.get_position(level - 1))
      break;
    if (is_switching(id))
      return BlockMove{id, previous.prefix.get_ancestor(level).to_ipv6(),
                       next.prefix.get_ancestor(level).to_ipv6()};
  }
  return std::nullopt;
}

bool Directory::is_switching(GroupId id) const {
  const Membership* group = groups_.find_group(id);
  return group != nullptr && group->view.is_switching;
}

void Directory::observe_groups() {
  if (const GroupId id = move_notifier_.get_switching_group(); id != 0 && !is_switching(id))
    move_notifier_.start_translation();
  const std::optional<Prefix> own_locator = find_own_locator(groups_);
  if (!own_locator) return;
  const Ipv6Address locator = own_locator->to_ipv6().address;
  if (locator != endpoint_.signer.get_record().locator) {
    const std::uint32_t mover_count = count_movers(*own_locator);
    const std::optional<BlockMove> block_move = find_block_move();
    endpoint_.signer.set_locator(locator);
    const std::vector<GroupAddress>& addresses = groups_.get_own_addresses();
    move_notifier_.start_updates(
        !addresses.empty() && addresses.back().prefix.network_id != own_locator->network_id, mover_count,
        block_move);
    schedule_placement();
    registry_.schedule_update();
  }
  for (const GroupAddress& address : groups_.get_own_addresses())
    move_notifier_.observe_locator_deadline(address.deadline);
  if (network_id_ != own_locator->network_id && find_own_group(groups_, 1) != nullptr)
    enter_network(own_locator->network_id);
  if (!groups_.get_own_addresses().empty()) group_ids_ = groups_.get_own_addresses().front().group_ids;
  for (int level = 1; level <= kHomeLevel; ++level) {
    const Membership* group = find_own_group(groups_, level);
    if (group == nullptr) continue;
    const std::pair version(group->handle, group->routes.get_forwarding_version());
    if (std::exchange(group_versions_[level - 1], version) != version) schedule_placement();
  }
  observe_networks();
  registry_.observe_routes();
  announcer_.observe_routes(groups_.get_global_routes());
  locator_monitor_.handle_route_change();
}

std::uint32_t Directory::count_movers(const Prefix& locator) const {
  std::uint32_t count = 1;
  for (const GroupId id : group_ids_) {
    const Membership* group = groups_.find_group(id);
    // The other members of a network follow this node, and those of a group that has both prefixes move with
    // it.
    if (group != nullptr && (locator.network_id != network_id_ ||
                             (group->addresses.size() > 1 && group->contains_locator(locator))))
      count = std::max(count, group->view.node_count);
  }
  return count;
}

void Directory::enter_network(NetworkId network_id) {
  clone_search_timer_.set_network_id(network_id);
  if (is_key_stored_) recovery_.start_searches(2 * announcer_.get_contact_period());
  if (is_key_stored_ && !is_key_origin_confirmed_ &&
      endpoint_.signer.get_uptime(context_.now) < kMaxRecoveryUptime)
    endpoint_.tentative_end = context_.now + kTentativePeriod;
  // After a partition, the correspondents that this node searches for are searching for it too.
  is_publication_urgent_ |= resolver_.restart_lookups(true);
  network_id_ = network_id;

  std::uint32_t previous_node_count = 0;
  for (const GroupId id : group_ids_) {
    if (const Membership* group = groups_.find_group(id))
      previous_node_count = std::max(previous_node_count, group->view.node_count);
  }
  // The searches of a large network would load the link over which it has merged.
  if (next_republication_ != kNever && previous_node_count < kSmallNetworkSize)
    schedule_clone_search(previous_node_count);
}

void Directory::observe_networks() {
  const RouteScope& routes = groups_.get_global_routes();
  if (std::exchange(global_version_, routes.get_forwarding_version()) == routes.get_forwarding_version())
    return;
  const std::vector<NetworkId> previous = std::exchange(routed_networks_, {});
  for (const Route* route : routes.list_routes(DestinationKind::kNetwork))
    routed_networks_.push_back(route->destination.id);
  std::ranges::sort(routed_networks_);
  resolver_.set_network_count(std::ssize(routed_networks_));
  if (std::ranges::includes(previous, routed_networks_)) return;
  resolver_.restart_lookups();
  // A clone may have had the address during a partition, and the merge that ends it can take many seconds.
  // Routers that boot together meet many networks, and search when they have merged.
  if (endpoint_.signer.get_uptime(context_.now) >= kConfirmInterval &&
      get_network_node_count() < kSmallNetworkSize && first_clone_search_ == kNever)
    schedule_clone_search(get_network_node_count());
}

void Directory::schedule_placement() {
  // The other leaves of a hub that has returned become reachable one after another.
  const bool is_returning_leaf = groups_.get_summaries().size() == 1 &&
                                 context_.now < groups_.get_new_neighbor_time() + kLeafReturnPeriod;
  const Duration delay =
      next_republication_ == kNever || is_returning_leaf ? kRouteSettlingTime : kPlacementDelay;
  first_change_ = std::min(first_change_, context_.now);
  next_placement_ = std::min(context_.now + delay, first_change_ + 5 * delay);
}

void Directory::update_placement() {
  // A node that is cut off keeps its placements, which are probably right again when it returns.
  if (groups_.get_summaries().empty() && next_republication_ != kNever) {
    next_placement_ = context_.now + kRouteSettlingTime;
    first_change_ = kNever;
    next_republication_ = std::max(next_republication_, next_placement_);
    return;
  }
  first_change_ = next_placement_ = kNever;
  if (!endpoint_.signer.has_locator()) return;
  const bool is_first_placement = next_republication_ == kNever;
  if (is_first_placement && is_key_stored_) schedule_clone_search(get_network_node_count());
  if (context_.now >= next_republication_) {
    next_republication_ = context_.now + context_.random.add_jitter(kRepublishInterval);
    publisher_.forget_placements();
    publisher_.retain_correspondents(resolver_.list_correspondents());
    publisher_.publish_record();
  } else if (publisher_.publish_record() || is_first_placement) {
    next_republication_ = context_.now + context_.random.add_jitter(kRepeatDelay);
  }
  if (!store_.hand_over_records()) schedule_placement();
}

void Directory::replace_key(const LocatorRecord& clone_record) {
  // They may have taken this node for the owner after a reboot. The record makes them query the other node.
  for (const StableId id : resolver_.list_correspondents())
    endpoint_.send_datagram(*resolver_.find_locator(id), {.update = clone_record});
  const Ipv6Address previous_address = get_stable_address(get_id());
  NodeKey key{};
  std::ranges::generate(key, [this] { return static_cast<std::uint8_t>(context_.random.draw_id()); });
  set_key(key);
  endpoint_.output.new_node_key = key;
  context_.log_event(
      "clone_detected",
      fmt::format("the node at {} has the same node key and started earlier; the stable address "
                  "changes from {} to {}",
                  format_address(clone_record.locator), format_address(previous_address),
                  format_address(get_stable_address(get_id()))));
}

void Directory::set_key(const NodeKey& key) {
  endpoint_.former_id = get_id();
  endpoint_.signer.set_key(key);
  endpoint_.keys.clear();
  announcer_.cancel_notice();
  endpoint_.tentative_end = {};
  clone_detector_.forget_clones();
  // Only a query under the new key makes the correspondent report its moves to this node.
  for (const StableId id : resolver_.list_correspondents()) resolver_.confirm_locator(id);
  context_.request_pass();
  key_change_uptime_ = endpoint_.signer.get_uptime(context_.now);
  publisher_.forget_placements();
  is_publication_urgent_ = true;
  registry_.schedule_update();
  schedule_placement();
}

std::int64_t Directory::get_network_node_count() const {
  return groups_.get_ancestry(context_.self).network.node_count;
}

void Directory::schedule_clone_search(std::int64_t node_count) {
  const Duration window = kCloneSearchSpacing * (node_count + 1);
  first_clone_search_ =
      context_.now + kRouteSettlingTime + Duration(context_.random.draw_below(window.count()));
}

void Directory::poll_clone_searches() {
  if (context_.now >= clone_detector_.get_next_deadline())
    clone_detector_.repeat_probes(!resolver_.list_correspondents().empty());
  if (context_.now >= first_clone_search_) {
    first_clone_search_ = kNever;
    clone_detector_.start_search();
    clone_search_timer_.restart_backoff();
  }
  if (context_.now >= clone_search_timer_.get_next_deadline() &&
      clone_search_timer_.handle_timeout(get_network_node_count())) {
    clone_detector_.start_search();
  }
}

void Directory::defer_stored_correspondents() {
  constexpr int kBatchSize = 64;
  auto& changes = endpoint_.output.correspondents;
  if (!recovery_.is_waiting() && unstored_correspondents_.empty()) return;
  for (const auto& [prefix, locator] : std::exchange(changes, {})) unstored_correspondents_[prefix] = locator;
  for (int count = 0; count < kBatchSize && can_store_correspondents(); ++count)
    changes.insert(unstored_correspondents_.extract(unstored_correspondents_.begin()));
}

DirectoryOutput Directory::poll() {
  for (LookupForwarder::Arrival& arrival : forwarder_.take_datagrams())
    handle_relayed_copy(std::move(arrival));
  handle_searches();
  // A hub with a backlog would have to relay these messages before it has admitted its other leaves.
  for (Instant* time : {&next_placement_, &next_republication_, &first_clone_search_}) {
    if (groups_.is_waiting_for_hub() && *time <= context_.now)
      *time = context_.now + context_.random.add_jitter(kPlacementDelay);
  }
  if (context_.now >= std::min(next_placement_, next_republication_)) update_placement();
  if (std::exchange(is_publication_urgent_, false) && publisher_.publish_record() &&
      next_republication_ != kNever)
    next_republication_ = context_.now + context_.random.add_jitter(kRepeatDelay);
  poll_clone_searches();
  if (!recovery_.is_waiting()) {
    for (const Correspondent& correspondent : std::exchange(endpoint_.proven_correspondents, {}))
      publisher_.add_correspondent(correspondent);
  }
  publisher_.poll();
  registry_.poll();
  recovery_.poll();
  move_notifier_.poll();
  for (const auto& [prefix, locator] : endpoint_.output.correspondents) {
    if (const std::optional<StableId> id = parse_stable_id(prefix.address); id && locator)
      locator_monitor_.handle_new_locator(*id);
  }
  locator_monitor_.poll();
  resolver_.poll();
  if (announcer_.update_stored_count()) context_.request_pass();
  endpoint_.counters.search_count += endpoint_.searches.size();
  for (const Query& query : std::exchange(endpoint_.searches, {})) {
    search_router_.start_search(query);
    registry_.query_gateways(query);
  }
  for (const Query& query : forwarder_.take_entering_queries()) registry_.query_gateways(query);
  handle_searches();
  for (RelayedDatagram& datagram : std::exchange(endpoint_.relayed_copies, {}))
    forwarder_.send_datagram(std::move(datagram));
  forwarder_.poll();
  defer_stored_correspondents();
  return std::exchange(endpoint_.output, {});
}

Instant Directory::get_next_deadline() const {
  if (forwarder_.is_ready() || can_store_correspondents()) return context_.now;
  return std::min({next_placement_, next_republication_, first_clone_search_,
                   clone_search_timer_.get_next_deadline(), resolver_.get_next_deadline(),
                   move_notifier_.get_next_deadline(), publisher_.get_next_deadline(),
                   recovery_.get_next_deadline(), locator_monitor_.get_next_deadline(),
                   clone_detector_.get_next_deadline(), registry_.get_next_deadline()});
}

DirectoryStatus Directory::get_status() const {
  return {store_.get_record_count(), resolver_.list_correspondents().size(), endpoint_.counters,
          endpoint_.overloads.describe_overloads(context_.now)};
}

}  // namespace vento
