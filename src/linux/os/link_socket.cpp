#include "os/link_socket.hpp"

#include <linux/filter.h>
#include <linux/pkt_sched.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <bit>

namespace vento {
namespace {

/// IPV6_AUTOFLOWLABEL, which the C libraries do not define.
constexpr int kAutoFlowLabelOption = 70;
/// Holds a few packets from each of 600 neighbors.
constexpr int kBufferSize = 2 << 20;
/// The version and type of an accept. Hellos and challenges start with a lower byte.
constexpr std::uint8_t kFirstChannelPacketByte = 0x12;

void attach_sampling_filter(const FileDescriptor& socket, const LinkSocket::SamplingRatios& ratios) {
  const auto make_load = [](int offset) -> sock_filter {
    return {BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(SKF_AD_OFF + offset)};
  };
  std::vector<sock_filter> instructions;
  for (const auto& [packet_class, ratio] : ratios) {
    // Each jump leads to the first instruction of the next class.
    const std::uint8_t channel_jump = packet_class.is_channel ? 0 : 3;
    const std::uint8_t handshake_jump = packet_class.is_channel ? 3 : 0;
    instructions.insert(instructions.end(),
                        {make_load(SKF_AD_IFINDEX),
                         {BPF_JMP | BPF_JEQ | BPF_K, 0, 5, packet_class.interface_index},
                         {BPF_LD | BPF_B | BPF_ABS, 0, 0, sizeof(udphdr)},
                         {BPF_JMP | BPF_JGE | BPF_K, channel_jump, handshake_jump, kFirstChannelPacketByte},
                         make_load(SKF_AD_RANDOM),
                         {BPF_JMP | BPF_JSET | BPF_K, 0, 1, ratio - 1},
                         {BPF_RET | BPF_K, 0, 0, 0}});
  }
  instructions.push_back({BPF_RET | BPF_K, 0, 0, UINT32_MAX});
  set_socket_option(socket, SOL_SOCKET, SO_ATTACH_FILTER,
                    sock_fprog{static_cast<std::uint16_t>(instructions.size()), instructions.data()});
}

ipv6_mreq make_membership(InterfaceIndex index) {
  return {std::bit_cast<in6_addr>(kLinkMulticastGroup), index};
}

/// Multicast goes either to the wire or back to this host, never to both.
void set_multicast_loopback(const FileDescriptor& socket, bool is_enabled) {
  set_socket_option(socket, IPPROTO_IPV6, IPV6_MULTICAST_LOOP, is_enabled ? 1 : 0);
  set_socket_option(socket, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, is_enabled ? 0 : 1);
}

FileDescriptor open_link_socket(const LinkSocket::SamplingRatios& ratios) {
  FileDescriptor socket = open_priority_socket(kBufferSize);
  set_socket_option(socket, SOL_SOCKET, SO_MARK, kLinkPacketMark);
  set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMP, 1);
  // A flow label costs a hash for each packet, and no router forwards these.
  set_socket_option(socket, IPPROTO_IPV6, kAutoFlowLabelOption, 0);
  set_multicast_loopback(socket, false);
  if (!ratios.empty()) attach_sampling_filter(socket, ratios);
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

PacketClass PacketClass::classify_packet(const Datagram& packet) {
  return {packet.interface_index, !packet.payload.empty() && packet.payload[0] >= kFirstChannelPacketByte};
}

LinkSocket::LinkSocket() : socket_([this] { return open_link_socket(sampling_ratios_); }, kLinkPort) {}

void LinkSocket::set_sampling_ratios(SamplingRatios ratios) {
  sampling_ratios_ = std::move(ratios);
  attach_sampling_filter(socket_.get_descriptor(), sampling_ratios_);
}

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

int LinkSocket::send_loopback_probe(InterfaceIndex index, const Ipv6Address& source) {
  set_multicast_loopback(socket_.get_descriptor(), true);
  const int error = socket_.send_datagram({index, source, kLinkMulticastGroup, {}}, kLinkPort);
  set_multicast_loopback(socket_.get_descriptor(), false);
  return error;
}

}  // namespace vento
