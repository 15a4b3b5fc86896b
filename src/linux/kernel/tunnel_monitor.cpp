#include "kernel/tunnel_monitor.hpp"

#include <algorithm>

#include "os/special_prefixes.hpp"

namespace vento {

void KernelTunnelMonitor::update_link(const LinkEntry& link) {
  if (link.is_tunnel_device() && link.is_up) devices_.try_emplace(link.index, Device{link});
  const auto device = devices_.find(link.index);
  if (device == devices_.end()) return;
  auto& [expected, has_changed] = device->second;
  has_changed |= !link.is_up || link.is_port || link.name != expected.name || link.mtu != expected.mtu;
}

bool KernelTunnelMonitor::has_changed_device() const {
  return std::ranges::any_of(devices_, [](const auto& entry) { return entry.second.has_changed; });
}

bool KernelTunnelMonitor::is_address_label_wrong() {
  return !devices_.empty() &&
         rtnetlink_.query_address_label(kStableSpace.address).value_or(kGlobalLabel) != kGlobalLabel;
}

void KernelTunnelMonitor::reconcile_tunnel(const std::vector<LinkEntry>& links,
                                           const std::vector<AddressEntry>& addresses,
                                           const std::vector<RouteEntry>& routes) {
  const auto previous_devices = std::exchange(devices_, {});
  InterfaceIndex lan_index = 0;
  for (const LinkEntry& link : links) {
    if (link.name == lan_interface_ && link.is_up) lan_index = link.index;
    // A renamed device would keep the UDP port from its replacement.
    if (link.is_tunnel_device() ? link.is_port : previous_devices.contains(link.index)) {
      rtnetlink_.queue_link_removal(link.index);
    } else {
      update_link(link);
    }
  }
  for (const AddressEntry& stable : addresses) {
    if (!devices_.contains(stable.interface_index) || !kStableSpace.contains({stable.address, 128})) continue;
    reconcile_address(stable, routes);
    for (const AddressEntry& entry : addresses) {
      if (entry.interface_index == lan_index && entry.address == stable.address)
        reconcile_address(entry, routes);
    }
  }
  rtnetlink_.commit_changes();
}

void KernelTunnelMonitor::reconcile_address(const AddressEntry& entry,
                                            const std::vector<RouteEntry>& routes) {
  const auto has_route = [&](const Ipv6Prefix& prefix, std::uint8_t type) {
    return std::ranges::any_of(routes, [&](const RouteEntry& route) {
      return route.interface_index == entry.interface_index && route.prefix == prefix && route.type == type &&
             route.gateway == Ipv6Address{};
    });
  };
  // Only adding the address again restores its local route.
  if (!entry.is_tentative && !has_route({entry.address, 128}, RTN_LOCAL)) {
    rtnetlink_.queue_change(Change::kRemove, entry);
    return;
  }
  Ipv6Prefix subnet{{}, entry.prefix_length};
  std::copy_n(entry.address.begin(), entry.prefix_length / 8, subnet.address.begin());
  // Replacing an address also restores the route to its subnet.
  if (entry.preferred_seconds != kInfiniteLifetime ||
      (subnet.length < 128 && !has_route(subnet, RTN_UNICAST)))
    rtnetlink_.queue_change(Change::kReplace,
                            AddressEntry{entry.interface_index, entry.address, entry.prefix_length});
}

}  // namespace vento
