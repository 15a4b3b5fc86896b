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

  KernelTable(Context& context, const LinkLayer& links, GroupSet& groups,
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

  /// A prefix under which the children of a group are installed.
  struct Input {
    Prefix prefix;
    GroupId group = 0;
    std::uint32_t handle = 0;

    bool operator==(const Input&) const = default;
  };

  [[nodiscard]] KernelRoute make_route(const Ipv6Prefix& prefix, const Route& route) const;
  [[nodiscard]] bool may_become_stale(const KernelRoute& route) const;
  /// Returns whether `route` has to wait until restart_end_.
  [[nodiscard]] bool is_postponed(const KernelRoute& route) const;
  /// Returns whether the inputs changed.
  bool update_inputs();
  /// Returns the cheapest route to the child `position` of `parent` in any group that has this prefix.
  [[nodiscard]] const Route* find_child_route(const Prefix& parent, Position position) const;
  void update_child(const Prefix& parent, Position position, std::vector<KernelRoute>& replaced_routes,
                    std::vector<Ipv6Prefix>& removed_routes);
  void update_all_routes(std::vector<KernelRoute>& replaced_routes, std::vector<Ipv6Prefix>& removed_routes);
  void mark_stale(InstalledRoute& installed);

  Context& context_;
  const LinkLayer& links_;
  GroupSet& groups_;
  /// Sorted by prefix.
  std::vector<InstalledRoute> installed_routes_;
  std::vector<Input> inputs_;
  std::uint64_t global_version_ = 0;
  Instant next_expiry_{};
  Instant restart_end_{};
};

}  // namespace vento
