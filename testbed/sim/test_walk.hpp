// For tests: follows the kernel routes of a simulated mesh.
#pragma once

#include "sim/mesh.hpp"

namespace vento::sim {

inline bool can_reach(Mesh& mesh, NodeIndex node, const Ipv6Address& address) {
  for (std::size_t hop_count = 0; hop_count < mesh.get_hosts().size(); ++hop_count) {
    const ModelKernel& kernel = mesh.get_host(node).get_kernel();
    if (kernel.has_address(address)) return true;
    const InterfaceIndex index = kernel.find_output_interface(address);
    if (index == 0) return false;
    node = mesh.get_network().get_port(node, index).peer;
  }
  return false;
}

}  // namespace vento::sim
