// The kernel's part of the stable address layer on one machine: the address, the encapsulating routes, and
// the forwarding of directory datagrams. Like the rest of the kernel, it outlives the daemon.
#pragma once

#include "directory/directory.hpp"
#include "sim/model_kernel.hpp"
#include "sim/model_network.hpp"

namespace vento::sim {

/// A packet between two stable addresses.
struct StablePacket {
  /// The values are IPv6 next headers: "none", UDP, and the two for experiments.
  enum class Kind : std::uint8_t { kUser = 59, kSessionMessage = 17, kEchoRequest = 253, kEchoReply = 254 };

  Kind kind = Kind::kUser;
  StableId source = 0;
  StableId destination = 0;
  Bytes payload;

  /// Returns an IPv6 header and the payload.
  [[nodiscard]] Bytes encode_packet() const;
  /// `packet` is a result of encode_packet, or an ICMPv6 error for one.
  static StablePacket decode_packet(ByteSpan packet);
};

class ModelTunnel {
 public:
  ModelTunnel(NodeIndex node, const ModelKernel& kernel, ModelNetwork& network)
      : node_(node), kernel_(kernel), network_(network) {}

  /// Installs the address of a new daemon, which adopts the existing routes.
  void attach_directory(Directory& directory);
  /// Applies all of `output` but its datagrams.
  void apply_output(const Directory& directory, const DirectoryOutput& output);
  void send_datagram(DirectDatagram datagram);
  /// Returns false if `packet` has no route, and therefore belongs to the daemon.
  bool send_packet(const StablePacket& packet);
  /// Sends `datagram` to the next hop, or drops it.
  void forward_datagram(RoutedDatagram datagram);
  /// Models a power loss.
  void clear_state();

  [[nodiscard]] bool is_configured() const { return is_configured_; }
  /// Returns the address that the node had last, which is the one that its correspondents know.
  [[nodiscard]] const std::optional<Ipv6Address>& get_address() const { return address_; }
  /// Returns 0 until the node has had an address.
  [[nodiscard]] StableId get_id() const {
    return parse_stable_id(address_.value_or(Ipv6Address{})).value_or(0);
  }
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
