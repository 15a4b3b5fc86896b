#include "sim/model_authority.hpp"

#include "address/ipv4.hpp"

namespace vento::sim {

const Authority& get_model_authority() {
  static const Authority authority({1});
  return authority;
}

TrustConfig make_trust_config(const NodeKey& node_key, bool is_gateway) {
  const Authority& authority = get_model_authority();
  const auto certificate = authority.sign_certificate(
      derive_public_key(node_key),
      is_gateway ? std::vector{Ipv6Prefix{}, kIpv4Space} : std::vector<Ipv6Prefix>{});
  return {{authority.get_public_key()}, certificate.value_or(Statement{}).bytes, node_key};
}

}  // namespace vento::sim
