#include "links/stall_prober.hpp"

namespace vento {
namespace {

constexpr Duration kAnswerTimeout = 2s;
constexpr Duration kIdleSamplerTimeout = 1min;
constexpr Duration kTrafficSampleInterval = 50ms;
constexpr Duration kTrafficReportInterval = 400ms;
constexpr std::array<std::uint8_t, sizeof(icmp6_hdr)> kEchoRequest{ICMP6_ECHO_REQUEST};

}  // namespace

void StallProber::send_probes(Instant now) {
  for (const PeerAddress& peer : link_layer_.take_silent_neighbors()) {
    // Earlier answers say nothing about this silence.
    if (!is_active_) socket_.receive_answers();
    is_active_ = true;
    active_at_ = now;
    // After any error, such as a missing CAP_NET_RAW, the neighbor has the ordinary failure timeout.
    socket_.send_request(peer, kEchoRequest, true);
  }
  if (now >= active_at_ + kAnswerTimeout) is_active_ = false;
  if (now >= active_at_ + kIdleSamplerTimeout) frame_sampler_ = FrameSampler();
}

void StallProber::receive_answers(Instant now) {
  if (!is_active_) return;
  socket_.receive_answers();
  if (now >= sample_at_) sample_traffic(now);
}

void StallProber::handle_answer(Instant now, const KernelAnswer& answer) {
  if (is_active_) link_layer_.report_stall(now, answer.peer, answer.is_echo_reply());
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
