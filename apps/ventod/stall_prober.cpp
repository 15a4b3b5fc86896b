#include "stall_prober.hpp"

#include <netinet/icmp6.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include "os/link_socket.hpp"
#include "os/sockets.hpp"

namespace vento {
namespace {

constexpr Duration kIdleSocketTimeout = 2s;
constexpr int kMaxAnswersPerPoll = 256;
constexpr std::size_t kMaxExitedNeighbors = 4096;
constexpr std::array<std::uint8_t, sizeof(icmp6_hdr)> kEchoRequest{ICMP6_ECHO_REQUEST};

/// An ICMPv6 message. An error quotes the headers of the packet that caused it.
struct Answer {
  icmp6_hdr header;
  ip6_hdr quoted_ip_header;
  udphdr quoted_udp_header;

  [[nodiscard]] bool is_link_port_unreachable() const {
    return header.icmp6_type == ICMP6_DST_UNREACH && header.icmp6_code == ICMP6_DST_UNREACH_NOPORT &&
           ntohs(quoted_udp_header.uh_dport) == kLinkPort;
  }
};

}  // namespace

void StallProber::send_probes(Instant now) {
  for (const auto& [index, address] : link_layer_.take_silent_neighbors()) {
    if (!socket_.is_open()) {
      socket_ = open_icmp_socket({ICMP6_ECHO_REPLY, ICMP6_DST_UNREACH});
      set_control_priority(socket_);
    }
    close_at_ = now + kIdleSocketTimeout;
    // After any error, such as a missing CAP_NET_RAW, the neighbor has the ordinary failure timeout.
    send_datagram(socket_, {index, {}, address, kEchoRequest}, 0);
  }
  if (socket_.is_open() && now >= close_at_) {
    socket_ = FileDescriptor();
    exited_neighbors_.clear();
  }
}

void StallProber::receive_answers(Instant now) {
  if (!socket_.is_open()) return;
  for (int count = 0; count < kMaxAnswersPerPoll; ++count) {
    Answer answer{};
    const auto datagram =
        receive_datagram(socket_, {reinterpret_cast<std::uint8_t*>(&answer), sizeof(answer)});
    if (!datagram) return;
    const PeerAddress peer{datagram->interface_index, datagram->source};
    if (answer.is_link_port_unreachable()) {
      if (exited_neighbors_.size() < kMaxExitedNeighbors) exited_neighbors_.insert(peer);
      link_layer_.report_stall(now, peer, false);
    } else if (answer.header.icmp6_type == ICMP6_ECHO_REPLY && !exited_neighbors_.contains(peer)) {
      link_layer_.report_stall(now, peer, true);
    }
  }
}

}  // namespace vento
