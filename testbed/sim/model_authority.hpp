// The authority of a mesh with Settings::has_certificates.
#pragma once

#include "node/trust_service.hpp"
#include "trust/authority.hpp"

namespace vento::sim {

const Authority& get_model_authority();
/// Enrolls the node with `node_key`, as an operator does before its first start. It gets no mesh key.
TrustConfig make_trust_config(const NodeKey& node_key, bool is_gateway);

}  // namespace vento::sim
