#include "group/network_routes.hpp"

namespace vento {

void NetworkRoutes::poll(std::span<const OwnNetwork> own_networks) {
  if (context_.now >= next_expiry_time_) expire_records();
  remove_unrouted_confirmations();
  admit_advertised_networks(own_networks);
  originate_routes(own_networks);
}

NetworkRoutes::Admission& NetworkRoutes::admit_network(NetworkId id) {
  const auto [entry, is_new] = admissions_.try_emplace(id, Admission{context_.now});
  if (is_new) context_.request_pass();
  has_new_records_ |= is_new;
  entry->second.expiry = kNever;
  routes_.admit_destination({DestinationKind::kNetwork, id});
  return entry->second;
}

void NetworkRoutes::admit_advertised_networks(std::span<const OwnNetwork> own_networks) {
  for (const OwnNetwork& network : own_networks) {
    if (is_advertised(network.id)) admit_network(network.id);
  }
  for (const NetworkId id : routes_.take_advertised_networks()) {
    std::uint64_t network_class = 0;
    for (const Route& candidate : routes_.get_candidates({DestinationKind::kNetwork, id}))
      network_class = std::max(network_class, candidate.value);
    if (network_class == kLargeNetwork || is_admitted(id)) {
      Admission& admission = admit_network(id);
      if (network_class == kLargeNetwork) admission.large_time = std::min(admission.large_time, context_.now);
      admission.is_published |= network_class == kSmallNetwork;
    } else if (auto& queue = network_class == kMergingNetwork ? merging_networks_ : waiting_networks_;
               !contains(queue, id)) {
      if (queue.size() >= kMaxQueueLength)
        std::erase_if(queue, [&](NetworkId queued) { return !is_advertised(queued); });
      queue.push_back(id);
    }
  }
  admit_queued_networks(waiting_networks_);
  if (!merging_networks_.empty() && !has_route_to_large_network()) admit_queued_networks(merging_networks_);
}

void NetworkRoutes::admit_queued_networks(std::vector<NetworkId>& queue) {
  for (; !queue.empty(); queue.erase(queue.begin())) {
    const NetworkId id = queue.front();
    if (is_admitted(id) || !is_advertised(id)) continue;
    if (admissions_.size() >= kMaxForeignNetworks || !rate_limiter_.take_token(context_.now)) {
      context_.has_reached(rate_limiter_.get_next_token_time());
      // At kMaxForeignNetworks, only an expiry frees an admission.
      context_.has_reached(next_expiry_time_);
      return;
    }
    admit_network(id);
  }
}

bool NetworkRoutes::has_route_to_large_network() const {
  return std::ranges::any_of(admissions_, [&](const auto& entry) {
    if (entry.second.large_time == kNever) return false;
    const Route* route = routes_.find_route({DestinationKind::kNetwork, entry.first});
    return route != nullptr && route->cost < kFailedGroupCost;
  });
}

void NetworkRoutes::originate_routes(std::span<const OwnNetwork> own_networks) {
  std::vector<Route> origins;
  for (const OwnNetwork& network : own_networks) {
    if (!network.has_peers && !is_admitted(network.id)) continue;
    Admission& admission = admit_network(network.id);
    admission.was_originated = true;
    if (network.node_count >= kSmallNetworkSize)
      admission.large_time = std::min(admission.large_time, context_.now);
    const std::uint64_t small_class = admission.is_published ? kSmallNetwork : kMergingNetwork;
    const Route origin{{DestinationKind::kNetwork, network.id},
                       network.cost,
                       admission.large_time != kNever ? kLargeNetwork : small_class};
    // Only the new root knows every route of the network, so a new member of the former root keeps
    // forwarding.
    const Route* current = routes_.find_route(origin.destination);
    if (network.keeps_route && current != nullptr && current->next_hop != 0) continue;
    const auto known = std::ranges::find(origins, origin.destination, &Route::destination);
    if (known == origins.end()) {
      origins.push_back(origin);
    } else if (origin.cost <= known->cost) {
      *known = origin;
    }
  }
  routes_.set_origins(DestinationKind::kNetwork, origins);
}

void NetworkRoutes::expire_records() {
  next_expiry_time_ = context_.now + kNetworkAdmissionInterval;
  for (auto& [id, admission] : admissions_)
    admission.expiry =
        has_route(id) ? kNever : std::min(admission.expiry, context_.now + kStaleRouteLifetime);
  std::erase_if(admissions_, [&](const auto& entry) { return entry.second.expiry <= context_.now; });
  std::erase_if(changes_, [&](const auto& entry) { return entry.second.expiry <= context_.now; });
  for (auto* queue : {&waiting_networks_, &merging_networks_})
    std::erase_if(*queue, [&](NetworkId id) { return !is_advertised(id); });
}

bool NetworkRoutes::require_network(NetworkId id) {
  if (!is_admitted(id) && admissions_.size() >= kMaxRequiredNetworks) return false;
  admit_network(id);
  return true;
}

void NetworkRoutes::publish_network(NetworkId id) {
  if (require_network(id) && !std::exchange(admissions_.at(id).is_published, true)) context_.request_pass();
}

void NetworkRoutes::record_change(NetworkChange change, ChangeState state) {
  if (changes_.size() >= kMaxQueueLength && !changes_.contains(change)) return;
  ChangeRecord& record =
      changes_.try_emplace(change, ChangeRecord{state, context_.now + kMoveTimeout}).first->second;
  if (state > record.state) record = {state, context_.now + kMoveTimeout};
  has_new_records_ |= state == ChangeState::kPending;
}

std::vector<NetworkChange> NetworkRoutes::take_due_changes() {
  std::vector<NetworkChange> due_changes;
  if (!std::exchange(has_new_records_, false)) return due_changes;
  for (auto& [change, record] : changes_) {
    if (record.state != ChangeState::kPending || !is_admitted(change.old_network)) continue;
    record.state = ChangeState::kForwarded;
    if (require_network(change.new_network)) due_changes.push_back(change);
  }
  return due_changes;
}

std::vector<NetworkChange> NetworkRoutes::list_recent_changes() const {
  std::vector<NetworkChange> recent_changes;
  for (const auto& [change, record] : changes_) {
    const auto admission = admissions_.find(change.new_network);
    if (record.state != ChangeState::kPending && admission != admissions_.end() &&
        admission->second.large_time == kNever && has_route(change.new_network))
      recent_changes.push_back(change);
  }
  std::ranges::stable_sort(recent_changes, std::greater(),
                           [&](NetworkChange change) { return changes_.at(change).expiry; });
  recent_changes.resize(std::min<std::size_t>(recent_changes.size(), kNetworkAdmissionBurst));
  return recent_changes;
}

void NetworkRoutes::remove_confirmations(NetworkId old_network) {
  for (auto entry = changes_.lower_bound({old_network});
       entry != changes_.end() && entry->first.old_network == old_network; ++entry)
    entry->second.state = std::min(entry->second.state, ChangeState::kForwarded);
}

// Other nodes may get a lost route back later than this one.
void NetworkRoutes::remove_unrouted_confirmations() {
  if (std::exchange(forwarding_version_, routes_.get_forwarding_version()) ==
      routes_.get_forwarding_version())
    return;
  for (auto& [change, record] : changes_) {
    if (record.state == ChangeState::kConfirmed && !has_route(change.new_network))
      record.state = ChangeState::kForwarded;
  }
}

bool NetworkRoutes::is_confirmed(NetworkChange change) const {
  const auto record = changes_.find(change);
  return record != changes_.end() && record->second.state == ChangeState::kConfirmed;
}

bool NetworkRoutes::must_notify_neighbors(NetworkChange change) const {
  const auto old_network = admissions_.find(change.old_network);
  if (old_network == admissions_.end()) return false;
  // Every node admits a large network, so one that was advertised first has arrived wherever the old one has.
  const auto new_network = admissions_.find(change.new_network);
  return old_network->second.was_originated || new_network == admissions_.end() ||
         new_network->second.large_time > old_network->second.start_time;
}

}  // namespace vento
