// Reads whether a WireGuard device can be a mesh link. WireGuard selects the peer by the destination of a
// packet and ignores its next hop, so only a peer that may use every address can be a neighbor.
#pragma once

#include <optional>

#include "base/types.hpp"

namespace vento {

struct WireguardPeers {
  std::size_t count = 0;
  /// The allowed prefixes include the link's multicast group, the link-local addresses and the locators.
  bool allows_mesh_addresses = false;
};

/// Returns no value unless `index` is a WireGuard device.
std::optional<WireguardPeers> read_wireguard_peers(InterfaceIndex index);

}  // namespace vento
