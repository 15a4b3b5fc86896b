// Selects the locators of this node among the addresses that its bindings give it. A locator is replaced only
// once the kernel has activated its successor.
#pragma once

#include "group/group_hierarchy.hpp"

namespace vento {

class OwnAddresses {
 public:
  OwnAddresses(Context& context, const GroupHierarchy& groups, const std::vector<Prefix>& inherited_locators)
      : context_(context), groups_(groups), inherited_locators_(inherited_locators) {}

  /// Sets the locators to which the kernel delivers packets. Before the first call, all count as active.
  void set_active_locators(std::vector<Ipv6Address> locators);
  /// A node that has missed the announcement of a locator prefers it only after a Switch wave, which calls
  /// this. Returns whether the node was waiting.
  bool end_switch_delay();
  /// Call after updating the addresses of the groups.
  void poll();

  /// Preferred first.
  [[nodiscard]] const std::vector<GroupAddress>& get_addresses() const { return addresses_; }
  [[nodiscard]] bool is_activation_pending() const;

 private:
  /// `previous` is the locator that was preferred until now.
  void delay_unannounced_switch(const Prefix& previous);
  [[nodiscard]] bool can_install_first_locator() const;
  [[nodiscard]] bool is_active(const GroupAddress& own) const;

  Context& context_;
  const GroupHierarchy& groups_;
  const std::vector<Prefix>& inherited_locators_;
  std::vector<GroupAddress> addresses_;
  /// `addresses_` before its latest update.
  std::vector<GroupAddress> previous_addresses_;
  /// Until then, a draining locator stays preferred.
  Instant switch_delay_end_ = Instant::min();
  std::optional<std::vector<Ipv6Address>> active_locators_;
};

}  // namespace vento
