// Traces the forwarding path with UDP packets of increasing hop limit. It needs no privilege and no daemon.
#pragma once

#include "address/ipv6.hpp"
#include "control/json.hpp"

namespace vento {

/// Returns one row per hop. The "result" of the last row is "reached", "unreachable", "loop" or "timeout".
Json trace_path(const Ipv6Address& destination);
/// Adds the node and the incoming link of each hop, from the daemon's `links` report. Unknown values are
/// null.
void add_link_columns(Json& hops, const Json& links);

}  // namespace vento
