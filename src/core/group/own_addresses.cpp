#include "group/own_addresses.hpp"

namespace vento {

void OwnAddresses::poll() {
  if (addresses_.empty() && !can_install_first_locator()) return;
  const auto previous = addresses_.empty() ? std::nullopt : std::optional(addresses_.front().prefix);
  std::swap(addresses_, previous_addresses_);
  groups_.derive_addresses(groups_.get_own_state(), context_.self, 0, addresses_);
  // A group that the node is leaving may move. The new locator would make the node reachable only briefly.
  std::erase_if(addresses_, [&](const GroupAddress& own) {
    return own.is_draining && !previous_addresses_.empty() &&
           std::ranges::find(previous_addresses_, own.prefix, &GroupAddress::prefix) ==
               previous_addresses_.end() &&
           groups_.get_ancestry(context_.self).is_complete();
  });

  if (previous) delay_unannounced_switch(*previous);

  const bool awaits_successor = !std::ranges::all_of(addresses_, &GroupAddress::is_removing) &&
                                std::ranges::all_of(addresses_, [&](const GroupAddress& own) {
                                  return own.is_removing || !is_active(own);
                                });
  const bool awaits_first_activation = active_locators_ && active_locators_->empty();
  // The kernel may activate a first locator at any moment.
  const auto may_be_active = [&](const GroupAddress& own) {
    return awaits_first_activation ? own.prefix == previous : is_active(own);
  };
  // The barrier of a removal waits for the activation, so the old prefix stays routed meanwhile.
  std::erase_if(addresses_, [&](const GroupAddress& own) {
    return own.is_removing && !(awaits_successor && may_be_active(own) && context_.now < own.deadline);
  });
  const auto working = std::ranges::find_if(addresses_, may_be_active);
  if (working != addresses_.end()) std::rotate(addresses_.begin(), working, working + 1);
  // A node takes part in a move only once it has a locator that works.
  if (awaits_first_activation && addresses_.size() > 1) addresses_.resize(1);
}

// The node was cut off during the move of its group, so the nodes around it may not route the new locator.
void OwnAddresses::delay_unannounced_switch(const Prefix& previous) {
  const auto old = std::ranges::find(addresses_, previous, &GroupAddress::prefix);
  if (old == addresses_.end() || !old->is_draining || old->is_removing || addresses_.front().is_removing) {
    switch_delay_end_ = Instant::min();
    return;
  }
  if (std::ranges::count(previous_addresses_, addresses_.front().prefix, &GroupAddress::prefix) == 0)
    switch_delay_end_ = context_.now + kRequestTimeout;
  if (!context_.has_reached(switch_delay_end_)) std::rotate(addresses_.begin(), old, old + 1);
}

bool OwnAddresses::end_switch_delay() {
  if (std::exchange(switch_delay_end_, Instant::min()) <= context_.now) return false;
  context_.request_pass();
  return true;
}

bool OwnAddresses::is_active(const GroupAddress& own) const {
  return !active_locators_ || contains(*active_locators_, own.prefix.to_ipv6().address);
}

bool OwnAddresses::is_activation_pending() const {
  return !std::ranges::all_of(addresses_, [&](const GroupAddress& own) { return is_active(own); });
}

void OwnAddresses::set_active_locators(std::vector<Ipv6Address> locators) {
  std::ranges::sort(locators);
  if (active_locators_ != locators && is_activation_pending()) context_.request_pass();
  active_locators_ = std::move(locators);
}

// A sole locator would be preferred at once, so it is not installed while it is only announced, or while the
// node still lacks the routes of a group above it.
bool OwnAddresses::can_install_first_locator() const {
  if (groups_.get_own_state().find_binding(BindingState::kActive) == nullptr) return false;
  const Membership* group = groups_.get_ancestry(context_.self).failed_group;
  return group == nullptr || group->is_failed() || !inherited_locators_.empty();
}

}  // namespace vento
