#include "sim/gateway_choice.hpp"

namespace vento::sim {

GatewayChoice::GatewayChoice(Mesh& mesh)
    : mesh_(mesh), gateways_(list_gateways(mesh.get_scenario())), choices_(mesh.get_hosts().size()) {}

std::optional<NodeIndex> GatewayChoice::select_gateway(NodeIndex client) {
  Choice& choice = choices_[client];
  const Host& host = mesh_.get_host(client);
  if (!host.is_running() || (choice.gateway && mesh_.get_time() <= choice.confirmed_at + kFailureTimeout))
    return choice.gateway;
  for (const GatewayId id : host.get_node()->find_gateways(false).candidates) {
    const auto gateway = std::ranges::find(gateways_, get_stable_address(id), [this](NodeIndex node) {
      return mesh_.get_host(node).get_tunnel().get_address().value_or(Ipv6Address{});
    });
    if (gateway == gateways_.end()) continue;
    choice = {*gateway, mesh_.get_time()};
    break;
  }
  return choice.gateway;
}

}  // namespace vento::sim
