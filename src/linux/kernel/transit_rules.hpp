// Policy routing for transit traffic to a gateway.
//
// A node's own default route wins over the learned one. Without these rules it would also take the packets
// that other nodes send through this node to a gateway, although its uplink is private or has failed its
// health check.
#pragma once

#include "kernel/rtnetlink.hpp"

namespace vento {

/// Makes packets from mesh addresses that arrive on `interface_names` use the learned default route, unless
/// the main table has a longer match. An empty list removes the rules. Also restores the kernel's rules for
/// the local and main tables, if no other rule refers to those.
void reconcile_transit_rules(Rtnetlink& rtnetlink, const std::vector<std::string>& interface_names);

}  // namespace vento
