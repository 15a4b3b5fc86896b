#include "group/network_routes.hpp"

namespace vento {

void NetworkRoutes::poll(std::span<const OwnNetwork> own_networks) {
  admit_advertised_networks(own_networks);
  originate_routes(own_networks);
  expire_admissions();
  std::erase_if(confirmations_, [&](const auto& entry) { return entry.second <= context_.now; });
}

NetworkRoutes::Admission& NetworkRoutes::admit_network(NetworkId id) {
  const auto [entry, is_new] = admissions_.try_emplace(id, Admission{context_.now});
  if (is_new) context_.request_pass();
  return entry->second;
}

void NetworkRoutes::admit_advertised_networks(std::span<const OwnNetwork> own_networks) {
  for (const Destination destination : routes_.list_destinations(DestinationKind::kNetwork)) {
    const auto candidates = routes_.get_candidates(destination);
    if (candidates.empty()) continue;
    const bool is_large = std::ranges::find(candidates, kLargeNetwork, &Route::value) != candidates.end();
    const bool is_own =
        std::ranges::find(own_networks, destination.id, &OwnNetwork::id) != own_networks.end();
    if (!is_large && !is_own && !is_admitted(destination.id) && !take_admission_token()) continue;
    Admission& admission = admit_network(destination.id);
    if (is_large) admission.large_time = std::min(admission.large_time, context_.now);
    routes_.admit_destination(destination);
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

void NetworkRoutes::expire_admissions() {
  for (auto& [id, admission] : admissions_)
    admission.expiry =
        has_route(id) ? kNever : std::min(admission.expiry, context_.now + kStaleRouteLifetime);
  std::erase_if(admissions_, [&](const auto& entry) { return context_.has_reached(entry.second.expiry); });
}

bool NetworkRoutes::require_network(NetworkId id) {
  if (!is_admitted(id) && admissions_.size() >= kMaxRequiredNetworks) return false;
  admit_network(id);
  return true;
}

void NetworkRoutes::add_confirmation(NetworkChange change) {
  if (confirmations_.size() < kMaxRequiredNetworks) confirmations_[change] = context_.now + kMoveTimeout;
}

void NetworkRoutes::remove_confirmations(NetworkId old_network) {
  std::erase_if(confirmations_, [&](const auto& entry) { return entry.first.old_network == old_network; });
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
