// The IPv4 state of the kernel besides routes: forwarding, and a client's leased address. Every member throws
// std::system_error.
#pragma once

#include <set>

#include "gateway/route_message.hpp"

namespace vento {

/// Enables forwarding only on the interfaces that need it, because net.ipv4.ip_forward would connect all.
class Ipv4Forwarding {
 public:
  /// Call periodically. Disables forwarding again on the interfaces that are no longer in `interface_names`.
  void set_interfaces(const std::set<std::string>& interface_names);

 private:
  /// The interfaces on which this object has enabled forwarding.
  std::set<std::string> enabled_names_;
};

/// Returns whether another program has enabled IPv4 forwarding for the whole host.
bool is_ipv4_router();

/// Makes `address` the only IPv4 address of the interface. With the previous address, the kernel removes its
/// masqueraded connections and the IPv4 routes through the interface. Returns true if it changed anything.
bool set_ipv4_address(NetlinkClient& client, InterfaceIndex index, const std::optional<Ipv6Address>& address);

}  // namespace vento
