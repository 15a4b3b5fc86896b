// The locators that this node's kernel may hold, whatever the bindings say: the installed and inherited ones,
// and those whose removal the host has not completed. No slot above one of them may be freed.
//
// An inherited locator has no group IDs, so it counts as being under every slot that has its position.
#pragma once

#include <set>

#include "address/kernel_state.hpp"
#include "group/group_set.hpp"

namespace vento {

class HeldLocators {
 public:
  HeldLocators(Context& context, const GroupSet& groups) : context_(context), groups_(groups) {}

  /// Records the locators that the host is to keep. The others stay held until complete_removals.
  void set_installed(std::vector<Locator> locators);
  /// Records the addresses that the host has failed to remove so far.
  void set_pending_removals(const std::set<Ipv6Address>& addresses);
  /// Call once the host has applied the last set_installed. Forgets each removal that is not pending.
  void complete_removals();

  [[nodiscard]] const std::vector<Locator>& get_installed() const { return installed_; }
  /// Returns whether a locator may be under the slot `position` of `parent`, whose holders have
  /// `holder_level`.
  [[nodiscard]] bool is_slot_in_use(GroupId parent, int holder_level, Position position) const;
  /// Like is_slot_in_use. Any locator may be under a `grant` that no binding names.
  [[nodiscard]] bool is_grant_in_use(GrantId grant) const;

 private:
  Context& context_;
  const GroupSet& groups_;
  std::vector<Locator> installed_;
  std::vector<Locator> removing_;
  std::set<Ipv6Address> pending_removals_;
};

}  // namespace vento
