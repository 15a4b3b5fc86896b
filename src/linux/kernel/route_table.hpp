// The routes that the kernel should have, apart from those that it has.
#pragma once

#include <map>

#include "address/kernel_state.hpp"
#include "kernel/rtnetlink.hpp"

namespace vento {

/// Holds a copy of the learned default route. See transit_rules.hpp.
inline constexpr std::uint8_t kTransitTable = 118;

class KernelRouteTable {
 public:
  explicit KernelRouteTable(Rtnetlink& rtnetlink) : rtnetlink_(rtnetlink) {}

  /// Takes over the routes of a previous daemon, and returns them.
  std::vector<KernelRoute> adopt_routes(const std::vector<RouteEntry>& installed);
  void replace_routes(std::vector<KernelRoute> routes);
  void remove_routes(std::vector<Ipv6Prefix> prefixes);
  /// Corrects every difference from `installed`, a dump of the kernel's routes.
  void reconcile_routes(const std::vector<RouteEntry>& installed);

  [[nodiscard]] bool has_route(const Ipv6Prefix& prefix) const { return routes_.contains(prefix); }

 private:
  Rtnetlink& rtnetlink_;
  std::map<Ipv6Prefix, KernelRoute> routes_;
};

}  // namespace vento
