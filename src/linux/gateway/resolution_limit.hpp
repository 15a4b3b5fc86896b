// Keeps an address scan from filling the kernel's neighbor table, which mesh multicast and LAN hosts need
// too.
//
// The kernel holds an entry for 3 s for each address on a link that does not answer. The packets that a node
// forwards from the mesh or its LAN may start a bounded number of such resolutions. Connections that have had
// a reply are not limited.
#pragma once

#include "gateway/edge_matches.hpp"

namespace vento {

/// Appends to kPostroutingChain.
void queue_resolution_limit(NftablesTable& table, const EdgePolicy& policy);

}  // namespace vento
