#include "group/held_locators.hpp"

namespace vento {
namespace {

bool has_address(const std::vector<Locator>& locators, const Ipv6Address& address) {
  return std::ranges::find(locators, address, &Locator::address) != locators.end();
}

}  // namespace

void HeldLocators::set_installed(std::vector<Locator> locators) {
  removing_.insert(removing_.end(), installed_.begin(), installed_.end());
  installed_ = std::move(locators);
  std::erase_if(removing_, [&](const Locator& locator) { return has_address(installed_, locator.address); });
  const auto awaits_host = [&](const Locator& locator) {
    return !pending_removals_.contains(locator.address);
  };
  if (std::ranges::any_of(removing_, awaits_host)) context_.request_pass();
}

void HeldLocators::set_pending_removals(const std::set<Ipv6Address>& addresses) {
  if (addresses == pending_removals_) return;
  pending_removals_ = addresses;
  // The host also removes locators that it has found in the kernel and has not passed on as inherited.
  for (const Ipv6Address& address : addresses) {
    if (!has_address(installed_, address) && !has_address(removing_, address)) removing_.push_back({address});
  }
  context_.request_pass();
}

void HeldLocators::complete_removals() {
  std::erase_if(removing_,
                [&](const Locator& locator) { return !pending_removals_.contains(locator.address); });
}

bool HeldLocators::is_slot_in_use(GroupId parent, int holder_level, Position position) const {
  const auto is_under_slot = [&](const Locator& locator) {
    const auto prefix = Prefix::from_ipv6({locator.address, 128});
    const GroupId group = locator.group_ids.at(holder_level);
    return prefix && prefix->get_position(holder_level) == position && (group == 0 || group == parent);
  };
  return std::ranges::any_of(installed_, is_under_slot) || std::ranges::any_of(removing_, is_under_slot);
}

bool HeldLocators::is_grant_in_use(GrantId grant) const {
  bool is_known = false;
  const auto has_slot_in_use = [&](const HolderState& holder, int level) {
    return level < kTopLevel && std::ranges::any_of(holder.bindings, [&](const Binding& binding) {
             is_known |= binding.grant == grant;
             return binding.grant == grant && is_slot_in_use(binding.parent, level, binding.position);
           });
  };
  if (has_slot_in_use(groups_.get_own_state(), 0)) return true;
  for (const auto& [id, group] : groups_.get_memberships()) {
    if (has_slot_in_use(group.view.holder, group.level)) return true;
  }
  return !is_known && (!installed_.empty() || !removing_.empty());
}

}  // namespace vento
