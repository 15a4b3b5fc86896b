#include "migration/network_notifier.hpp"

namespace vento {

void NetworkNotifier::reset() {
  pending_waves_.clear();
  confirmed_changes_.clear();
}

bool NetworkNotifier::poll(const HolderState& state, int holder_level) {
  // An isolated node has no neighbor to notify, and its network stays unannounced when its hub returns.
  if (groups_.get_global_routes().get_peers().empty()) return true;
  const Binding* active = state.find_binding(BindingState::kActive);
  const bool has_followers = active != nullptr && !active->is_root();
  const std::set<NetworkId> new_networks = list_networks(*state.find_binding(BindingState::kAnnounced));
  bool is_complete = true;
  for (const NetworkId old_network : list_old_networks(state, holder_level)) {
    if (new_networks.contains(old_network) || !groups_.get_network_routes().is_admitted(old_network))
      continue;
    for (const NetworkId new_network : new_networks)
      is_complete &= confirm_change({old_network, new_network}, has_followers);
  }
  return is_complete;
}

bool NetworkNotifier::confirm_change(NetworkChange change, bool has_followers) {
  if (confirmed_changes_.contains(change) || groups_.get_network_routes().is_confirmed(change)) return true;
  if (pending_waves_.size() >= kMaxAddressesPerGroup * kMaxAddressesPerGroup &&
      !pending_waves_.contains(change))
    return false;
  WaveId& wave = pending_waves_[change];
  if (wave != 0) {
    const auto result = waves_.take_result(wave);
    if (!result) return false;
    if (!result->has_failed) {
      confirmed_changes_.insert(change);
      if (has_followers) waves_.start_wave(WaveKind::kNetworkConfirmed, change);
      return true;
    }
  }
  wave = waves_.start_wave(WaveKind::kNetworkChange, change);
  return false;
}

void NetworkNotifier::prepare_return(const HolderState& state, int holder_level) {
  const std::set<NetworkId> old_networks = list_old_networks(state, holder_level);
  for (const NetworkId new_network : list_networks(*state.find_binding(BindingState::kAnnounced))) {
    if (old_networks.contains(new_network)) continue;
    for (const NetworkId old_network : old_networks) confirm_change({new_network, old_network}, false);
  }
}

void NetworkNotifier::announce_old_networks(const HolderState& state, int holder_level) {
  for (const NetworkId network : list_old_networks(state, holder_level))
    groups_.get_network_routes().publish_network(network);
}

std::set<NetworkId> NetworkNotifier::list_networks(const Binding& binding) const {
  if (binding.is_root()) return {binding.network_id};
  std::set<NetworkId> networks;
  if (const Membership* parent = groups_.find_group(binding.parent)) {
    for (const GroupAddress& address : parent->addresses) {
      if (!address.is_removing) networks.insert(address.prefix.network_id);
    }
  }
  return networks;
}

std::set<NetworkId> NetworkNotifier::list_old_networks(const HolderState& state, int holder_level) const {
  if (const Binding* active = state.find_binding(BindingState::kActive)) return list_networks(*active);
  std::set<NetworkId> networks;
  if (holder_level == 0) {
    for (const Prefix& locator : groups_.get_inherited_locators()) networks.insert(locator.network_id);
  }
  return networks;
}

}  // namespace vento
