// Finds the correspondents at a locator that this node has no route to. Other nodes report such a locator
// with an ICMPv6 error, but the local kernel drops the encapsulated packet silently.
#pragma once

#include "directory/resolver.hpp"
#include "group/kernel_table.hpp"

namespace vento {

/// Returns the route to a neighbor that matches `locator`, or null. Ignores withdrawn routes.
const KernelRoute* find_locator_route(const KernelTable& kernel_table, const Ipv6Address& locator);

class LocatorMonitor {
 public:
  LocatorMonitor(Context& context, const GroupSet& groups, const KernelTable& kernel_table,
                 Resolver& resolver)
      : context_(context), groups_(groups), kernel_table_(kernel_table), resolver_(resolver) {}

  /// Call whenever the routes may have changed.
  void handle_route_change();
  /// Call when the correspondent `id` has a new locator.
  void handle_new_locator(StableId id);
  void poll();

  /// Returns whether `record` would replace a locator that has a route with one that has none yet.
  [[nodiscard]] bool is_premature(const LocatorRecord& record) const;
  /// Returns false if the route to `locator` is absent, withdrawn or suspect. The kernel still has the last
  /// two.
  [[nodiscard]] bool has_working_route(const Ipv6Address& locator) const;
  [[nodiscard]] Instant get_next_deadline() const { return next_check_; }

 private:
  [[nodiscard]] bool has_next_hop(const Ipv6Address& locator) const {
    return find_locator_route(kernel_table_, locator) != nullptr;
  }

  Context& context_;
  const GroupSet& groups_;
  const KernelTable& kernel_table_;
  Resolver& resolver_;
  Instant next_check_ = kNever;
  /// The prefixes of the kernel table at the last check, and whether each had a next hop.
  std::vector<std::pair<Ipv6Prefix, bool>> checked_routes_;
  /// While those stay the same, only these correspondents need a check. Includes those without a route.
  std::set<StableId> unchecked_ids_;
};

}  // namespace vento
