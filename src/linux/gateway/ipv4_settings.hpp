// The IPv4 state of the kernel besides routes: forwarding, and a client's leased address. Every member throws
// std::system_error.
#pragma once

#include <set>

#include "gateway/uplink_table.hpp"

namespace vento {

/// Enables forwarding only on the interfaces that need it, because net.ipv4.ip_forward would connect all.
/// The edge firewall filters the owned interfaces, so a change has three steps: set_interfaces, the
/// replacement of the firewall, and enable_forwarding.
class Ipv4Forwarding {
 public:
  explicit Ipv4Forwarding(const LinkMap& links) : links_(links) {}

  /// Takes over the interfaces that a previous daemon owned.
  void adopt_interfaces(const std::set<InterfaceIndex>& indexes) {
    owned_indexes_.insert(indexes.begin(), indexes.end());
  }
  /// Takes over the uplinks if a previous daemon has forwarded IPv4. For use without a record of its
  /// interfaces.
  void adopt_uplinks(const UplinkTable& uplink_table);
  /// Disables forwarding on the owned interfaces that are not in `indexes`. Returns the owned interfaces,
  /// which include those on which that has failed.
  const std::set<InterfaceIndex>& set_interfaces(const std::set<InterfaceIndex>& indexes);
  /// Also makes those interfaces ignore ICMP redirects, as net.ipv4.ip_forward would. Call periodically.
  void enable_forwarding() const;

 private:
  /// Returns false after a failure.
  [[nodiscard]] bool disable_forwarding(InterfaceIndex index) const;

  const LinkMap& links_;
  std::set<InterfaceIndex> required_indexes_;
  std::set<InterfaceIndex> owned_indexes_;
};

/// Returns whether another program has enabled IPv4 forwarding for the whole host.
bool is_ipv4_router();

std::set<IpAddress> list_ipv4_addresses(NetlinkClient& client, InterfaceIndex index);

/// Makes `address` the only IPv4 address of the interface. With the previous address, the kernel removes its
/// masqueraded connections, and with the last one the IPv4 routes through the interface. Returns true if it
/// changed anything.
bool set_ipv4_address(NetlinkClient& client, InterfaceIndex index, const std::optional<Ipv6Address>& address);

}  // namespace vento
