#include "links/echo_socket.hpp"

#include <netinet/ip6.h>
#include <netinet/udp.h>

#include "os/link_socket.hpp"

namespace vento {
namespace {

/// Holds a reply of each of 600 neighbors.
constexpr int kAnswerBufferSize = 512 << 10;
constexpr int kMaxAnswersPerCall = 2048;

/// An ICMPv6 message. An error quotes the headers of the packet that caused it.
struct IcmpMessage {
  icmp6_hdr header;
  ip6_hdr quoted_ip_header;
  udphdr quoted_udp_header;

  [[nodiscard]] bool is_link_port_unreachable() const {
    return header.icmp6_type == ICMP6_DST_UNREACH && header.icmp6_code == ICMP6_DST_UNREACH_NOPORT &&
           ntohs(quoted_udp_header.uh_dport) == kLinkPort;
  }
};

FileDescriptor open_answer_socket() {
  FileDescriptor socket = open_icmp_socket({ICMP6_ECHO_REPLY, ICMP6_DST_UNREACH});
  set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMP, 1);
  set_buffer_sizes(socket, kAnswerBufferSize);
  return socket;
}

FileDescriptor open_priority_echo_socket() {
  FileDescriptor socket = open_icmp_socket({});
  set_control_priority(socket);
  return socket;
}

}  // namespace

EchoSocket::EchoSocket(std::function<void(const KernelAnswer&)> handle_answer)
    : handle_answer_(std::move(handle_answer)),
      socket_(open_answer_socket),
      priority_socket_(open_priority_echo_socket) {}

bool EchoSocket::send_request(const PeerAddress& peer, ByteSpan request, bool has_priority) {
  return (has_priority ? priority_socket_ : socket_)
             .send_datagram({peer.first, {}, peer.second, request}, 0) == 0;
}

void EchoSocket::receive_answers() {
  for (int count = 0; count < kMaxAnswersPerCall; ++count) {
    IcmpMessage message{};
    const std::optional<Datagram> datagram = receive_datagram(
        socket_.get_descriptor(), {reinterpret_cast<std::uint8_t*>(&message), sizeof(message)});
    if (!datagram) return;
    const KernelAnswer answer{
        {datagram->interface_index, datagram->source}, message.header, datagram->arrival_time};
    if (answer.is_echo_reply() || message.is_link_port_unreachable()) handle_answer_(answer);
  }
}

}  // namespace vento
