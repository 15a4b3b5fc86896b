// The chains of `inet vento`. See ingress_filter.hpp.
#pragma once

#include "tunnel/ingress_filter.hpp"

namespace vento {

/// The sets that the chains refer to, and that IngressFilter maintains.
inline constexpr const char* kInterfaceSetName = "mesh_names";
inline constexpr const char* kNeighborSetName = "neighbors";
inline constexpr const char* kLocatorSetName = "addressed";

void queue_ingress_chains(NftablesTable& table, const IngressPolicy& policy, bool accepts_ipv4);

}  // namespace vento
