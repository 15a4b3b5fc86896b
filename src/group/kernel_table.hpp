// The one kernel routing table of a node: the routes of every scope, under every prefix of that scope.
// A destination that this node originates becomes an `unreachable` route.
#pragma once

#include "address/kernel_state.hpp"
#include "group/group_set.hpp"

namespace vento {

/// Returns the route by which a gateway announces `prefix` in the global scope.
Route make_gateway_route(const Ipv6Prefix& prefix);

class KernelTable {
 public:
  struct Entry {
    KernelRoute route;
    std::uint32_t cost = 0;
  };

  KernelTable(Context& context, const LinkLayer& links, const GroupSet& groups,
              const std::vector<KernelRoute>& inherited_routes);

  /// Appends the changes since the last call.
  void collect_changes(std::vector<KernelRoute>& replaced_routes, std::vector<Ipv6Prefix>& removed_routes);
  /// Returns the current routes, sorted by prefix, without the stale ones.
  [[nodiscard]] std::vector<Entry> compute_routes() const;

 private:
  struct InstalledRoute {
    KernelRoute route;
    /// Set while the route is stale.
    Instant expiry = kNever;
    bool is_inherited = false;
  };

  [[nodiscard]] bool may_become_stale(const KernelRoute& route) const;

  Context& context_;
  const LinkLayer& links_;
  const GroupSet& groups_;
  /// Sorted by prefix.
  std::vector<InstalledRoute> installed_routes_;
  /// The input of the last computation: each prefix with the handle and forwarding version of its scope.
  std::vector<std::tuple<Prefix, std::uint32_t, std::uint64_t>> inputs_;
  Instant next_expiry_{};
};

}  // namespace vento
