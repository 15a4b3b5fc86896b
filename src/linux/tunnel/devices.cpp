#include "tunnel/devices.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "os/procfs.hpp"

namespace vento {
namespace {

nlmsghdr& queue_link_request(NetlinkClient& client, std::uint16_t type, const char* name,
                             std::uint16_t flags = 0, unsigned device_flags = 0) {
  nlmsghdr& message =
      client.queue_request(type, flags, ifinfomsg{.ifi_flags = device_flags, .ifi_change = device_flags});
  mnl_attr_put_strz(&message, IFLA_IFNAME, name);
  return message;
}

/// Without a link-local address the device sends no router solicitation and needs no duplicate detection.
nlmsghdr& queue_activation(NetlinkClient& client, const char* name) {
  nlmsghdr& message = queue_link_request(client, RTM_NEWLINK, name);
  put_attribute(message, IFLA_MTU, kTunnelMtu);
  nlattr* families = mnl_attr_nest_start(&message, IFLA_AF_SPEC);
  nlattr* ipv6 = mnl_attr_nest_start(&message, AF_INET6);
  put_attribute(message, IFLA_INET6_ADDR_GEN_MODE, std::uint8_t{IN6_ADDR_GEN_MODE_NONE});
  mnl_attr_nest_end(&message, ipv6);
  mnl_attr_nest_end(&message, families);
  return queue_link_request(client, RTM_NEWLINK, name, 0, IFF_UP);
}

/// A new device inherits net.ipv6.conf.default.disable_ipv6, and would then refuse addresses and routes.
void enable_device_ipv6(const char* name) {
  if (read_ipv6_setting(name, "disable_ipv6") != 0) write_ipv6_setting(name, "disable_ipv6", 0);
}

}  // namespace

Bytes add_vxlan_header(ByteSpan packet) {
  const std::uint8_t next_protocol = packet[0] >> 4 == 4 ? 1 : 2;
  const std::array<std::uint8_t, kVxlanHeaderSize> header{0x0c, 0, 0, next_protocol, 0, 0, kVxlanNetworkId,
                                                          0};
  Bytes payload(header.size() + packet.size());
  std::ranges::copy(packet, std::ranges::copy(header, payload.begin()).out);
  return payload;
}

Ipv6Prefix get_trial_source(const Ipv6Prefix& stable_prefix) {
  Ipv6Prefix source{stable_prefix.address, 128};
  std::fill(source.address.begin() + stable_prefix.length / 8, source.address.end() - 1, 0xff);
  return source;
}

void execute_requests(NetlinkClient& client, const std::string& context, int ignored_error) {
  for (const int error : client.send_requests()) {
    if (error != 0 && error != ignored_error)
      throw std::system_error(error, std::generic_category(), context);
  }
}

std::optional<LinkEntry> find_link(NetlinkClient& client, const char* name) {
  std::optional<LinkEntry> link;
  queue_link_request(client, RTM_GETLINK, name);
  client.send_query([&](const nlmsghdr& reply) { link = LinkEntry::parse_message(reply); });
  return link;
}

std::vector<AddressEntry> read_addresses(NetlinkClient& client) {
  std::vector<AddressEntry> entries;
  client.queue_request(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{.ifa_family = AF_INET6});
  client.send_query([&](const nlmsghdr& reply) {
    if (const auto entry = AddressEntry::parse_message(reply)) entries.push_back(*entry);
  });
  return entries;
}

bool contains_address(const std::vector<AddressEntry>& entries, InterfaceIndex index,
                      const Ipv6Address& address) {
  return std::ranges::any_of(entries, [&](const AddressEntry& entry) {
    return entry.interface_index == index && entry.address == address;
  });
}

void queue_address(NetlinkClient& client, std::uint16_t type, const AddressEntry& entry) {
  const ifaddrmsg header{AF_INET6, entry.prefix_length, IFA_F_NODAD, RT_SCOPE_UNIVERSE,
                         entry.interface_index};
  put_attribute(client.queue_request(type, type == RTM_NEWADDR ? NLM_F_CREATE | NLM_F_REPLACE : 0, header),
                IFA_ADDRESS, entry.address);
}

InterfaceIndex find_device(NetlinkClient& client, const std::string& name) {
  return find_link(client, name.c_str()).value_or(LinkEntry{}).index;
}

FileDescriptor open_lookup_device() {
  const std::string context = "cannot create a TUN device (needs CONFIG_TUN and access to /dev/net/tun)";
  FileDescriptor device(check_system_call(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), context));
  ifreq request{};
  std::string_view(kLookupDeviceName).copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  check_system_call(ioctl(device.get(), TUNSETIFF, &request), context);
  check_system_call(ioctl(device.get(), TUNSETPERSIST, 1), context);
  return device;
}

bool is_lookup_device(const FileDescriptor& device) {
  ifreq request{};
  return ioctl(device.get(), TUNGETIFF, &request) == 0 &&
         std::string_view(request.ifr_name) == kLookupDeviceName;
}

void activate_lookup_device(NetlinkClient& client) {
  // On a device that is up, this change waits for an RCU grace period under the host-wide rtnetlink lock.
  put_attribute(queue_link_request(client, RTM_NEWLINK, kLookupDeviceName), IFLA_TXQLEN, kLookupQueueLength);
  queue_activation(client, kLookupDeviceName);
  execute_requests(client, "cannot set the TUN device up");
  enable_device_ipv6(kLookupDeviceName);
}

void create_tunnel_device(NetlinkClient& client) {
  const std::optional<LinkEntry> link = find_link(client, kTunnelDeviceName);
  if (link && link->is_up && link->mtu == kTunnelMtu) return;
  if (!link) {
    nlmsghdr& message = queue_link_request(client, RTM_NEWLINK, kTunnelDeviceName, NLM_F_CREATE);
    nlattr* link_info = mnl_attr_nest_start(&message, IFLA_LINKINFO);
    mnl_attr_put_strz(&message, IFLA_INFO_KIND, "vxlan");
    nlattr* data = mnl_attr_nest_start(&message, IFLA_INFO_DATA);
    put_attribute(message, IFLA_VXLAN_COLLECT_METADATA, std::uint8_t{1});
    put_attribute(message, IFLA_VXLAN_LEARNING, std::uint8_t{0});
    put_attribute(message, IFLA_VXLAN_UDP_ZERO_CSUM6_RX, std::uint8_t{1});
    put_attribute(message, IFLA_VXLAN_PORT, htons(kTunnelPort));
    mnl_attr_put(&message, IFLA_VXLAN_GPE, 0, "");
    mnl_attr_nest_end(&message, data);
    mnl_attr_nest_end(&message, link_info);
    execute_requests(client, "cannot create a VXLAN-GPE device (needs CONFIG_VXLAN)");
  }
  queue_activation(client, kTunnelDeviceName);
  execute_requests(client, "cannot set the VXLAN device up on UDP port " + std::to_string(kTunnelPort));
  enable_device_ipv6(kTunnelDeviceName);
}

void remove_devices(NetlinkClient& client) {
  for (const char* name : {kLookupDeviceName, kTunnelDeviceName})
    queue_link_request(client, RTM_DELLINK, name);
  client.send_requests();
}

}  // namespace vento
