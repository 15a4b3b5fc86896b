// Finds the correspondents at a locator that this node has no route to. Other nodes report such a locator
// with an ICMPv6 error, but the local kernel drops the encapsulated packet silently.
#pragma once

#include "directory/resolver.hpp"
#include "group/kernel_table.hpp"

namespace vento {

class LocatorMonitor {
 public:
  LocatorMonitor(Context& context, const KernelTable& kernel_table, Resolver& resolver)
      : context_(context), kernel_table_(kernel_table), resolver_(resolver) {}

  /// Call whenever the routes may have changed.
  void handle_route_change();
  void poll();

  /// Returns whether `record` would replace a locator that has a route with one that has none yet.
  [[nodiscard]] bool is_premature(const LocatorRecord& record) const;
  [[nodiscard]] Instant get_next_deadline() const { return next_check_; }

 private:
  /// Ignores withdrawn routes.
  [[nodiscard]] bool has_next_hop(const Ipv6Address& locator) const;

  Context& context_;
  const KernelTable& kernel_table_;
  Resolver& resolver_;
  Instant next_check_ = kNever;
};

}  // namespace vento
