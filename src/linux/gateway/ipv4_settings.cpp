#include "gateway/ipv4_settings.hpp"

#include "os/procfs.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

/// Returns true if it changed the setting.
bool set_ipv4_forwarding(const std::string& interface_name, int value) {
  try {
    if (read_ipv4_setting(interface_name, "forwarding") == value) return false;
    write_ipv4_setting(interface_name, "forwarding", value);
    return true;
  } catch (const std::system_error& error) {
    if (error.code().value() != ENOENT) throw;  // The interface does not exist.
    return false;
  }
}

}  // namespace

void Ipv4Forwarding::set_interfaces(const std::set<std::string>& interface_names) {
  std::erase_if(enabled_names_, [&](const std::string& name) {
    if (interface_names.contains(name)) return false;
    if (!is_ipv4_router()) set_ipv4_forwarding(name, 0);
    return true;
  });
  for (const std::string& name : interface_names) {
    if (set_ipv4_forwarding(name, 1)) enabled_names_.insert(name);
  }
}

bool is_ipv4_router() { return read_ipv4_setting("all", "forwarding") != 0; }

bool set_ipv4_address(NetlinkClient& client, InterfaceIndex index,
                      const std::optional<Ipv6Address>& address) {
  std::set<IpAddress> installed;
  const auto add_address = [&](const nlmsghdr& message) {
    const auto entry = parse_interface_address(message);
    if (entry && entry->interface_index == index && is_ipv4_prefix({entry->address, 128}))
      installed.insert(*entry);
  };
  dump_both_families(client, RTM_GETADDR, 0, add_address, [&] { installed.clear(); });
  const bool is_missing = address && installed.erase({index, *address}) == 0;
  for (const IpAddress& entry : installed) queue_ipv4_address_request(client, RTM_DELADDR, entry);
  if (is_missing) queue_ipv4_address_request(client, RTM_NEWADDR, {index, *address});
  execute_requests(client, "cannot set the leased IPv4 address");
  return is_missing || !installed.empty();
}

}  // namespace vento
