// The chains of the edge firewall that decide which packets the node forwards.
#pragma once

#include "gateway/edge_matches.hpp"

namespace vento {

enum class FilterScope : std::uint8_t { kAllPackets, kFirstPackets };

void queue_filter_chains(NftablesTable& table, const EdgePolicy& policy, FilterScope scope);

}  // namespace vento
