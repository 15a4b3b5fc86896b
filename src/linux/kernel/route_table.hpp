// The routes that the kernel should have, apart from those that it has.
#pragma once

#include <map>

#include "address/kernel_state.hpp"
#include "kernel/rtnetlink.hpp"

namespace vento {

/// Holds a copy of the learned default route. See transit_rules.hpp.
inline constexpr std::uint8_t kTransitTable = 118;
/// In the order of prefixes, it directly follows those of the locator space.
inline constexpr Ipv6Prefix kLocatorSpaceEnd{{kLocatorSpace.address[0], kLocatorSpace.address[1] + 1}, 0};

/// All zero lets the kernel choose.
struct PreferredSources {
  Ipv6Address to_locators{};
  Ipv6Address to_external_prefixes{};

  [[nodiscard]] const Ipv6Address& get_source(const Ipv6Prefix& prefix) const {
    return kLocatorSpace.contains(prefix) ? to_locators : to_external_prefixes;
  }
  bool operator==(const PreferredSources&) const = default;
};

class KernelRouteTable {
 public:
  KernelRouteTable(Rtnetlink& rtnetlink, const std::map<InterfaceIndex, LinkEntry>& links)
      : rtnetlink_(rtnetlink), links_(links) {}

  /// Takes over the routes of a previous daemon, and returns them.
  std::vector<KernelRoute> adopt_routes(const std::vector<RouteEntry>& installed);
  void replace_routes(std::vector<KernelRoute> routes);
  void remove_routes(std::vector<Ipv6Prefix> prefixes);
  /// Call after interface `index` has gone down or up, or was deleted.
  void rewrite_routes(InterfaceIndex index);
  /// Restricts the learned default route in the main table to `source`.
  void set_default_source(const Ipv6Prefix& source) { update_default_route(source, is_default_blocked_); }
  /// While `is_blocked`, a `blackhole` route precedes the learned default route in the main table.
  void set_default_blocked(bool is_blocked) { update_default_route(default_source_, is_blocked); }
  /// Rewrites the routes whose preferred source changes.
  void set_preferred_sources(const PreferredSources& sources);
  /// Like set_preferred_sources, but leaves the writes to the next reconcile_routes.
  void expect_preferred_sources(const PreferredSources& sources) { preferred_sources_ = sources; }
  /// Corrects every difference from `installed`, a dump of the kernel's routes.
  void reconcile_routes(const std::vector<RouteEntry>& installed);

  /// Limits the routes through `next_hop` to `mtu`; 0 removes the limit. Returns true if that is a change.
  bool set_next_hop_mtu(const PeerAddress& next_hop, std::uint32_t mtu);
  /// Returns 0 if there is no limit.
  [[nodiscard]] std::uint32_t get_next_hop_mtu(const PeerAddress& next_hop) const;
  [[nodiscard]] bool has_route(const Ipv6Prefix& prefix) const { return routes_.contains(prefix); }
  [[nodiscard]] const std::map<Ipv6Prefix, KernelRoute>& get_routes() const { return routes_; }
  /// Returns the learned prefixes outside the unique local space.
  [[nodiscard]] std::vector<Ipv6Prefix> list_external_prefixes() const;

 private:
  [[nodiscard]] std::vector<RouteEntry> make_entries(const KernelRoute& route) const;
  void update_default_route(Ipv6Prefix source, bool is_blocked);

  Rtnetlink& rtnetlink_;
  const std::map<InterfaceIndex, LinkEntry>& links_;
  std::map<PeerAddress, std::uint32_t> next_hop_mtus_;
  std::map<Ipv6Prefix, KernelRoute> routes_;
  Ipv6Prefix default_source_;
  bool is_default_blocked_ = false;
  PreferredSources preferred_sources_;
};

}  // namespace vento
