// The kernel's part of the stable address layer on one machine: the address, the encapsulating routes, and
// the forwarding of directory datagrams. Like the rest of the kernel, it outlives the daemon.
#pragma once

#include "directory/directory.hpp"
#include "sim/model_kernel.hpp"
#include "sim/model_network.hpp"

namespace vento::sim {

class ModelTunnel {
 public:
  ModelTunnel(NodeIndex node, const ModelKernel& kernel, ModelNetwork& network)
      : node_(node), kernel_(kernel), network_(network) {}

  /// Installs the address of a new daemon, which adopts the existing routes.
  void attach_directory(Directory& directory);
  /// Applies all of `output` but its datagrams.
  void apply_output(const Directory& directory, const DirectoryOutput& output);
  void send_datagram(DirectDatagram datagram);
  /// Sends `datagram` to the next hop, or drops it.
  void forward_datagram(RoutedDatagram datagram);
  /// Models a power loss.
  void clear_state();

  [[nodiscard]] bool is_configured() const { return is_configured_; }
  /// Returns the address that the node had last, which is the one that its correspondents know.
  [[nodiscard]] const std::optional<Ipv6Address>& get_address() const { return address_; }
  /// Returns the locator to which packets for the stable `address` are encapsulated.
  [[nodiscard]] std::optional<Ipv6Address> find_locator(const Ipv6Address& address) const;

 private:
  NodeIndex node_;
  const ModelKernel& kernel_;
  ModelNetwork& network_;
  bool is_configured_ = false;
  std::optional<Ipv6Address> address_;
  std::map<Ipv6Prefix, Ipv6Address> routes_;
  std::map<Ipv6Prefix, Ipv6Address> correspondents_;
};

}  // namespace vento::sim
