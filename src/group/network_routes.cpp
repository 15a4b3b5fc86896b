#include "group/network_routes.hpp"

namespace vento {

void NetworkRoutes::poll(std::span<const OwnNetwork> own_networks) {
  if (context_.now >= next_expiry_time_) expire_records();
  admit_advertised_networks(own_networks);
  originate_routes(own_networks);
  // At kMaxForeignNetworks, only an expiry makes room.
  if (!waiting_networks_.empty()) context_.has_reached(next_expiry_time_);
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
  for (const NetworkId id : routes_.take_advertised_networks()) {
    const auto candidates = routes_.get_candidates({DestinationKind::kNetwork, id});
    if (std::ranges::find(candidates, kLargeNetwork, &Route::value) != candidates.end()) {
      Admission& admission = admit_network(id);
      admission.large_time = std::min(admission.large_time, context_.now);
    } else if (is_admitted(id)) {
      admit_network(id);
    } else if (!contains(waiting_networks_, id)) {
      waiting_networks_.push_back(id);
    }
  }
  for (const OwnNetwork& network : own_networks) {
    if (is_advertised(network.id)) admit_network(network.id);
  }
  for (; !waiting_networks_.empty(); waiting_networks_.erase(waiting_networks_.begin())) {
    const NetworkId id = waiting_networks_.front();
    if (is_admitted(id) || !is_advertised(id)) continue;
    if (!take_admission_token()) break;
    admit_network(id);
  }
}

bool NetworkRoutes::take_admission_token() {
  if (admissions_.size() >= kMaxForeignNetworks || !context_.has_reached(next_token_time_)) return false;
  const Instant full_bucket_time = context_.now - (kNetworkAdmissionBurst - 1) * kNetworkAdmissionInterval;
  next_token_time_ = std::max(next_token_time_, full_bucket_time) + kNetworkAdmissionInterval;
  return true;
}

void NetworkRoutes::originate_routes(std::span<const OwnNetwork> own_networks) {
  std::vector<Route> origins;
  for (const OwnNetwork& network : own_networks) {
    if (!network.has_peers && !is_admitted(network.id)) continue;
    Admission& admission = admit_network(network.id);
    admission.was_originated = true;
    if (network.node_count >= kSmallNetworkSize)
      admission.large_time = std::min(admission.large_time, context_.now);
    const Route origin{{DestinationKind::kNetwork, network.id},
                       network.cost,
                       admission.large_time != kNever ? kLargeNetwork : kSmallNetwork};
    // Only the new root knows every route of the network, so a new member of the former root keeps
    // forwarding.
    const Route* current = routes_.find_route(origin.destination);
    if (network.is_sealed && current != nullptr && current->next_hop != 0) continue;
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
  std::erase_if(waiting_networks_, [&](NetworkId id) { return !is_advertised(id); });
}

bool NetworkRoutes::require_network(NetworkId id) {
  if (!is_admitted(id) && admissions_.size() >= kMaxRequiredNetworks) return false;
  admit_network(id);
  return true;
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

void NetworkRoutes::remove_confirmations(NetworkId old_network) {
  for (auto entry = changes_.lower_bound({old_network});
       entry != changes_.end() && entry->first.old_network == old_network; ++entry)
    entry->second.state = std::min(entry->second.state, ChangeState::kForwarded);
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
