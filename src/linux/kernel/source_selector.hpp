// Selects the preferred sources of the daemon's routes, so that no other address of the host becomes the
// source of a packet into the mesh, which has no route back to it.
#pragma once

#include <set>

#include "kernel/route_table.hpp"
#include "kernel/tunnel_monitor.hpp"

namespace vento {

class KernelSourceSelector {
 public:
  explicit KernelSourceSelector(const KernelTunnelMonitor& tunnel_monitor)
      : tunnel_monitor_(tunnel_monitor) {}

  /// `installed` is a dump of the kernel's addresses.
  void set_addresses(const std::vector<AddressEntry>& installed);
  void update_address(const AddressEntry& entry, bool is_present);
  /// `locator` is the preferred locator, or all zero.
  [[nodiscard]] PreferredSources select_sources(const Ipv6Address& locator) const;

 private:
  const KernelTunnelMonitor& tunnel_monitor_;
  /// All but the locators and the link-local and loopback addresses.
  std::set<std::pair<InterfaceIndex, Ipv6Address>> addresses_;
};

}  // namespace vento
