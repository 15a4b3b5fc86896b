#include "migration/network_notifier.hpp"

namespace vento {

void NetworkNotifier::reset() { notifications_.clear(); }

bool NetworkNotifier::poll(const HolderState& state, int holder_level) {
  is_incomplete_ = true;
  // An isolated node has no neighbor to notify, and its network stays unannounced when its hub returns.
  if (groups_.get_global_routes().get_peers().empty()) return true;
  const Binding* active = state.find_binding(BindingState::kActive);
  const Progress progress =
      poll_changes(list_old_networks(state, holder_level), *state.find_binding(BindingState::kAnnounced),
                   active != nullptr && !active->is_root());
  is_incomplete_ = progress != Progress::kFinal;
  return progress != Progress::kPending;
}

void NetworkNotifier::adopt_waves(NetworkNotifier& other) {
  notifications_ = std::exchange(other.notifications_, {});
  is_incomplete_ |= other.is_incomplete_;
}

void NetworkNotifier::require_all_changes() {
  reset();
  is_incomplete_ = true;
}

bool NetworkNotifier::poll_drain(const HolderState& state) {
  if (!std::exchange(is_incomplete_, false)) return true;
  const Binding& active = *state.find_binding(BindingState::kActive);
  for (const Binding& binding : state.bindings) {
    if (binding.state == BindingState::kDraining)
      is_incomplete_ |= poll_changes(list_networks(binding), active, !binding.is_root()) != Progress::kFinal;
  }
  return !is_incomplete_;
}

NetworkNotifier::Progress NetworkNotifier::poll_changes(const std::set<NetworkId>& old_networks,
                                                        const Binding& binding, bool has_followers) {
  const std::set<NetworkId> new_networks = list_networks(binding);
  Progress progress = Progress::kFinal;
  for (const NetworkId old_network : old_networks) {
    if (new_networks.contains(old_network) || !groups_.get_network_routes().is_admitted(old_network))
      continue;
    for (const NetworkId new_network : new_networks)
      progress = std::min(progress, confirm_change({old_network, new_network}, has_followers));
  }
  return progress;
}

NetworkNotifier::Progress NetworkNotifier::confirm_change(NetworkChange change, bool has_followers) {
  if (groups_.get_network_routes().is_confirmed(change)) return Progress::kFinal;
  if (notifications_.size() >= kMaxAddressesPerGroup * kMaxAddressesPerGroup &&
      !notifications_.contains(change))
    return Progress::kPending;
  auto& [wave, progress] = notifications_[change];
  if (progress == Progress::kFinal) return progress;
  const auto result = wave != 0 ? waves_.take_result(wave) : std::nullopt;
  if (wave == 0 || (result && result->has_failed)) {
    wave = waves_.start_wave(WaveKind::kNetworkChange, change);
  } else if (result) {
    progress = result->is_provisional ? Progress::kProvisional : Progress::kFinal;
    if (has_followers && progress == Progress::kFinal) waves_.start_wave(WaveKind::kNetworkConfirmed, change);
  }
  return progress;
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
