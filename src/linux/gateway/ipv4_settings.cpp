#include "gateway/ipv4_settings.hpp"

#include "os/procfs.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

void set_ipv4_forwarding(const LinkMap& links, InterfaceIndex index, int value) {
  const auto link = links.find(index);
  try {
    if (link != links.end() && read_ipv4_setting(link->second.name, "forwarding") != value)
      write_ipv4_setting(link->second.name, "forwarding", value);
  } catch (const std::system_error& error) {
    // ENOENT: the interface was removed or renamed, and a notification follows.
    if (error.code().value() != ENOENT || value == 0) throw;
  }
}

/// A redirect would give forwarded packets a next hop that the edge firewall does not permit. The setting
/// needs no restoration: without forwarding, the interface accepts redirects again if `all` does.
void disable_redirects(const LinkMap& links, InterfaceIndex index) {
  constexpr const char* kSetting = "accept_redirects";
  const auto link = links.find(index);
  try {
    if (link != links.end() && read_ipv4_setting("all", kSetting) != 0 &&
        read_ipv4_setting(link->second.name, kSetting) != 0)
      write_ipv4_setting(link->second.name, kSetting, 0);
  } catch (const std::system_error&) {
    // With read-only settings, forwarding may be enabled already. The next call tries again.
    return;
  }
}

}  // namespace

const std::set<InterfaceIndex>& Ipv4Forwarding::set_interfaces(const std::set<InterfaceIndex>& indexes) {
  required_indexes_ = indexes;
  std::erase_if(owned_indexes_,
                [&](InterfaceIndex index) { return !indexes.contains(index) && disable_forwarding(index); });
  adopt_interfaces(indexes);
  return owned_indexes_;
}

void Ipv4Forwarding::adopt_uplinks(const UplinkTable& uplink_table) {
  const auto is_tunnel = [](const auto& entry) { return entry.second.name == kTunnelDeviceName; };
  // A tunnel that has inherited its forwarding from `default` is no evidence of a previous daemon's change.
  if (std::ranges::none_of(links_, is_tunnel) || read_ipv4_setting("default", "forwarding") != 0) return;
  for (const IpRoute& route : uplink_table.list_default_routes()) {
    if (is_ipv4_prefix(route.prefix) && read_ipv4_setting(kTunnelDeviceName, "forwarding") != 0)
      owned_indexes_.insert(route.interface_index);
  }
}

bool Ipv4Forwarding::disable_forwarding(InterfaceIndex index) const {
  try {
    if (!is_ipv4_router()) set_ipv4_forwarding(links_, index, 0);
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

void Ipv4Forwarding::enable_forwarding() const {
  for (const InterfaceIndex index : required_indexes_) {
    set_ipv4_forwarding(links_, index, 1);
    disable_redirects(links_, index);
  }
}

bool is_ipv4_router() { return read_ipv4_setting("all", "forwarding") != 0; }

std::set<IpAddress> list_ipv4_addresses(NetlinkClient& client, InterfaceIndex index) {
  std::set<IpAddress> installed;
  const auto add_address = [&](const nlmsghdr& message) {
    const auto entry = parse_interface_address(message);
    if (entry && entry->interface_index == index && is_ipv4_prefix({entry->address, 128}))
      installed.insert(*entry);
  };
  dump_both_families(client, RTM_GETADDR, 0, add_address, [&] { installed.clear(); });
  return installed;
}

bool set_ipv4_address(NetlinkClient& client, InterfaceIndex index,
                      const std::optional<Ipv6Address>& address) {
  std::set<IpAddress> installed = list_ipv4_addresses(client, index);
  const bool is_missing = address && installed.erase({index, *address}) == 0;
  if (is_missing) queue_ipv4_address_request(client, RTM_NEWADDR, {index, *address});
  for (const IpAddress& entry : installed) queue_ipv4_address_request(client, RTM_DELADDR, entry);
  execute_requests(client, "cannot set the leased IPv4 address");
  return is_missing || !installed.empty();
}

}  // namespace vento
