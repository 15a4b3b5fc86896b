#include "os/link_socket.hpp"

#include <linux/pkt_sched.h>
#include <netinet/ip.h>

#include <bit>

namespace vento {
namespace {

/// Holds a few packets from each of 600 neighbors.
constexpr int kBufferSize = 2 << 20;

ipv6_mreq make_membership(InterfaceIndex index) {
  return {std::bit_cast<in6_addr>(kLinkMulticastGroup), index};
}

/// Multicast goes either to the wire or back to this host, never to both.
void set_multicast_loopback(const FileDescriptor& socket, bool is_enabled) {
  set_socket_option(socket, IPPROTO_IPV6, IPV6_MULTICAST_LOOP, is_enabled ? 1 : 0);
  set_socket_option(socket, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, is_enabled ? 0 : 1);
}

FileDescriptor open_link_socket() {
  FileDescriptor socket = open_priority_socket(kBufferSize);
  set_socket_option(socket, SOL_SOCKET, SO_MARK, kLinkPacketMark);
  set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMP, 1);
  set_multicast_loopback(socket, false);
  return socket;
}

}  // namespace

void set_control_priority(const FileDescriptor& socket) {
  set_socket_option(socket, IPPROTO_IPV6, IPV6_TCLASS, int{IPTOS_CLASS_CS6});
  set_socket_option(socket, SOL_SOCKET, SO_PRIORITY, int{TC_PRIO_INTERACTIVE});
}

FileDescriptor open_priority_socket(int buffer_size) {
  FileDescriptor socket = open_socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK);
  set_socket_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 1);
  set_control_priority(socket);
  set_buffer_sizes(socket, buffer_size);
  return socket;
}

LinkSocket::LinkSocket() : socket_(open_link_socket, kLinkPort) {}

int LinkSocket::join_group(InterfaceIndex index) {
  if (membership_socket_indexes_.contains(index)) return 0;
  for (std::size_t socket_index = 0;; ++socket_index) {
    const bool is_new_socket = socket_index == membership_sockets_.size();
    if (is_new_socket) membership_sockets_.push_back(open_socket(AF_INET6, SOCK_DGRAM));
    if (set_socket_option(membership_sockets_[socket_index], IPPROTO_IPV6, IPV6_JOIN_GROUP,
                          make_membership(index)) == 0) {
      membership_socket_indexes_[index] = socket_index;
      return 0;
    }
    if (is_new_socket) {
      const int error = errno;
      membership_sockets_.pop_back();
      return error;
    }
  }
}

void LinkSocket::leave_group(InterfaceIndex index) {
  if (const auto entry = membership_socket_indexes_.extract(index)) {
    set_socket_option(membership_sockets_[entry.mapped()], IPPROTO_IPV6, IPV6_LEAVE_GROUP,
                      make_membership(index));
  }
}

int LinkSocket::send_packet(const Packet& packet, const Ipv6Address& source) {
  return socket_.send_datagram({packet.interface_index, source, packet.destination, packet.payload},
                               kLinkPort);
}

int LinkSocket::send_loopback_probe(InterfaceIndex index, const Ipv6Address& source) {
  set_multicast_loopback(socket_.get_descriptor(), true);
  const int error = send_packet({index, kLinkMulticastGroup, {}}, source);
  set_multicast_loopback(socket_.get_descriptor(), false);
  return error;
}

}  // namespace vento
