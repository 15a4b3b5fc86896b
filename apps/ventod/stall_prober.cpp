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
constexpr Duration kIdleSamplerTimeout = 1min;
constexpr Duration kTrafficSampleInterval = 50ms;
constexpr Duration kTrafficReportInterval = 400ms;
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

FileDescriptor open_probe_socket() {
  FileDescriptor socket = open_icmp_socket({ICMP6_ECHO_REPLY, ICMP6_DST_UNREACH});
  set_control_priority(socket);
  return socket;
}

}  // namespace

void StallProber::send_probes(Instant now) {
  for (const auto& [index, address] : link_layer_.take_silent_neighbors()) {
    if (!socket_) socket_.emplace(open_probe_socket);
    active_at_ = now;
    // After any error, such as a missing CAP_NET_RAW, the neighbor has the ordinary failure timeout.
    socket_->send_datagram({index, {}, address, kEchoRequest}, 0);
  }
  if (now >= active_at_ + kIdleSocketTimeout) socket_.reset();
  if (now >= active_at_ + kIdleSamplerTimeout) frame_sampler_ = FrameSampler();
}

void StallProber::receive_answers(Instant now) {
  if (!socket_) return;
  for (int count = 0; count < kMaxAnswersPerPoll; ++count) {
    Answer answer{};
    const auto datagram = receive_datagram(socket_->get_descriptor(),
                                           {reinterpret_cast<std::uint8_t*>(&answer), sizeof(answer)});
    if (!datagram) break;
    const bool is_reply = answer.header.icmp6_type == ICMP6_ECHO_REPLY;
    if (is_reply || answer.is_link_port_unreachable())
      link_layer_.report_stall(now, {datagram->interface_index, datagram->source}, is_reply);
  }
  if (now >= sample_at_) sample_traffic(now);
}

void StallProber::sample_traffic(Instant now) {
  sample_at_ = now + kTrafficSampleInterval;
  for (const auto& [peer, kind] : frame_sampler_.receive_samples()) {
    link_layer_.report_inbound_traffic(now, peer, kind);
    if (kind != TrafficKind::kLinkPacket) traffic_times_[peer] = now;
  }
  std::erase_if(traffic_times_,
                [now](const auto& entry) { return now >= entry.second + kTrafficReportInterval; });
  FrameSampler::SenderMap senders;
  for (const NeighborInfo& neighbor :
       link_layer_.list_unresponsive_neighbors(now, FrameSampler::kMaxSenderCount)) {
    active_at_ = now;
    const PeerAddress peer{neighbor.interface_index, neighbor.address};
    senders[peer] = {neighbor.mac_address, traffic_times_.contains(peer)};
  }
  frame_sampler_.set_senders(std::move(senders));
}

}  // namespace vento
