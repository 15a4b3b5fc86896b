// The one UDP socket that carries the link layer's packets on every interface.
#pragma once

#include <map>

#include "link/link_types.hpp"
#include "os/datagram_socket.hpp"

namespace vento {

/// The firewall mark of link packets. A kernel tunnel keeps it on the outer packet, so the output filter can
/// drop a link packet that would cross the mesh. No adjacency then depends on the routes that it provides.
inline constexpr std::uint32_t kLinkPacketMark = 0x76;

/// Sets DSCP CS6 for other devices, and the socket priority for this host's queueing disciplines.
void set_control_priority(const FileDescriptor& socket);
/// Returns an unbound, non-blocking IPv6 UDP socket with control priority and buffers of `buffer_size` bytes.
FileDescriptor open_priority_socket(int buffer_size);

/// The packets of one interface that either belong to a channel, or do not.
struct PacketClass {
  static PacketClass classify_packet(const Datagram& packet);

  InterfaceIndex interface_index = 0;
  bool is_channel = false;

  auto operator<=>(const PacketClass&) const = default;
};

class LinkSocket {
 public:
  /// The kernel delivers a random one in this many packets of each class. It is a power of 2.
  using SamplingRatios = std::map<PacketClass, std::uint32_t>;

  /// Binds kLinkPort exclusively, which also limits each network namespace to one daemon.
  LinkSocket();

  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor().get(); }
  /// Joins kLinkMulticastGroup. Returns 0 or an errno value.
  int join_group(InterfaceIndex index);
  void leave_group(InterfaceIndex index);

  /// Returns how many of `packets` failed.
  std::size_t send_packets(std::span<const Datagram> packets) {
    return socket_.send_datagrams(packets, kLinkPort);
  }
  /// Sends an empty multicast packet that passes the firewall's output and input hooks for the interface and
  /// returns to this socket without reaching the wire. Returns 0 or an errno value.
  int send_loopback_probe(InterfaceIndex index, const Ipv6Address& source);
  /// See BatchReceiver.
  std::span<const Datagram> receive_packets() {
    return receiver_.receive_datagrams(socket_.get_descriptor());
  }
  void set_sampling_ratios(SamplingRatios ratios);
  void discard_received_packets() { socket_.replace_socket(); }

 private:
  SamplingRatios sampling_ratios_;
  DatagramSocket socket_;
  /// net.core.optmem_max limits the memberships of one socket, so unbound sockets hold them.
  std::vector<FileDescriptor> membership_sockets_;
  std::map<InterfaceIndex, std::size_t> membership_socket_indexes_;
  /// One spare byte lets the link layer recognize an oversized packet.
  BatchReceiver receiver_{kMaxPacketSize + 1};
};

}  // namespace vento
