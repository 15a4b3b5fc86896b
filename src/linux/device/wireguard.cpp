#include "device/wireguard.hpp"

#include <linux/wireguard.h>

#include "device/generic_netlink.hpp"
#include "link/link_types.hpp"
#include "os/special_prefixes.hpp"

namespace vento {

std::optional<WireguardPeers> read_wireguard_peers(InterfaceIndex index) {
  GenericNetlinkClient client;
  const std::uint16_t family_id = client.find_family(WG_GENL_NAME).id;
  if (family_id == 0) return std::nullopt;
  std::vector<Ipv6Prefix> missing_prefixes{
      {kLinkMulticastGroup, 128}, {kLinkLocalSpace.address, 64}, kLocatorSpace};
  WireguardPeers peers;
  const auto visit_prefix = [&](const NetlinkAttributes& attributes) {
    const auto address = attributes.get_value<Ipv6Address>(WGALLOWEDIP_A_IPADDR);
    const auto length = attributes.get_value<std::uint8_t>(WGALLOWEDIP_A_CIDR_MASK);
    if (!address || !length) return;
    const Ipv6Prefix allowed_prefix{*address, *length};
    std::erase_if(missing_prefixes,
                  [&](const Ipv6Prefix& prefix) { return allowed_prefix.contains(prefix); });
  };
  const auto visit_peer = [&](const NetlinkAttributes& attributes) {
    // A peer with many prefixes continues in the next reply, without this attribute.
    if (!attributes.get_bytes(WGPEER_A_PROTOCOL_VERSION).empty()) ++peers.count;
    visit_elements(attributes.get_bytes(WGPEER_A_ALLOWEDIPS), visit_prefix);
  };
  const auto visit_device = [&](const NetlinkAttributes& attributes) {
    visit_elements(attributes.get_bytes(WGDEVICE_A_PEERS), visit_peer);
  };
  put_attribute(client.queue_request(family_id, WG_CMD_GET_DEVICE, NLM_F_DUMP), WGDEVICE_A_IFINDEX, index);
  if (client.send_query(visit_device) != 0) return std::nullopt;
  peers.allows_mesh_addresses = missing_prefixes.empty();
  return peers;
}

}  // namespace vento
