#include "gateway/gateway_trial.hpp"

namespace vento {
namespace {

/// The present gateway has this long to deliver the reply to a packet before it is repeated.
constexpr Duration kReplyTime = 1s;
/// Longer than most round trips.
constexpr Duration kSamplingDelay = 600ms;
constexpr Duration kRoundTimeout = 2s;
/// Fewer packets could all be lost on the path to a working gateway.
constexpr int kWinningRoundCount = 3;
constexpr std::size_t kMaxSampleCount = 3;
/// The pause after a round grows by a second with each pass over the alternatives, up to this.
constexpr Duration kMaxRoundInterval = 8s;
/// Other datagrams than requests are mostly those of one-way flows. They are repeated only after this
/// silence, and then at doubling intervals, for the client whose only traffic is a call or a VPN.
constexpr Duration kDatagramSilence = 10s;
/// Longer than the first retransmission timeouts of TCP and DNS.
constexpr Duration kSamplingLifetime = 10s;

}  // namespace

std::optional<GatewayId> GatewayTrial::poll(Instant now, const Input& input) {
  if (input.gateway != gateway_ || input.has_received) {
    // The first packets of a session precede its confirmation. In a change, replies are the previous
    // gateway's.
    const bool is_received = gateway_ == 0 ? has_received_ || input.has_received : input.gateway == gateway_;
    *this = {};
    gateway_ = input.gateway;
    has_received_ = is_received;
  }
  is_health_checked_ = input.is_health_checked;
  if (gateway_ == 0) return std::nullopt;
  if (input.has_sent && !input.has_received) {
    // The last packet of an exchange needs no reply, so only a second one counts.
    if (silence_start_ != kNever) sampling_start_ = std::min(sampling_start_, now + kSamplingDelay);
    silence_start_ = std::min(silence_start_, now);
    last_send_time_ = now;
  }
  if (state_ != State::kSampling && now >= deadline_) {
    state_ = State::kSampling;
    answered_round_count_ = 0;
    const std::size_t pass_count =
        ++failed_round_count_ / std::max<std::size_t>(input.alternatives.size(), 1);
    deadline_ = now + std::min<Duration>(1s * pass_count, kMaxRoundInterval);
  }
  if (state_ == State::kSampling && now >= deadline_) start_round(now, input.alternatives);
  return state_ == State::kConnecting ? std::optional(alternative_.id) : std::nullopt;
}

void GatewayTrial::start_round(Instant now, const std::vector<GatewayId>& alternatives) {
  std::erase_if(samples_, [&](const Sample& sample) { return now > sample.send_time + kSamplingLifetime; });
  const auto is_due = [&](const Sample& sample) { return now >= sample.send_time + kReplyTime; };
  if (alternatives.empty() || std::ranges::none_of(samples_, is_due)) return;
  copies_.clear();
  for (const Sample& sample : samples_) {
    if (!is_due(sample)) continue;
    if (!sample.packet.is_request) last_datagram_time_ = now;
    copies_.push_back(sample.packet);
  }
  std::erase_if(samples_, [&](const Sample& sample) { return is_due(sample) || !sample.packet.is_request; });
  if (std::ranges::count(alternatives, alternative_.id) == 0) answered_round_count_ = 0;
  if (answered_round_count_ == 0) alternative_ = {alternatives[failed_round_count_ % alternatives.size()]};
  state_ = State::kConnecting;
  deadline_ = now + kRoundTimeout;
}

bool GatewayTrial::needs_packets(Instant now) const {
  return now >= sampling_start_ && now < last_send_time_ + kSamplingLifetime;
}

void GatewayTrial::handle_sent_packet(Instant now, SampledPacket packet) {
  if (silence_start_ == kNever) return;
  if (packet.is_request) {
    first_request_time_ = std::min(first_request_time_, now);
    std::erase_if(samples_, [](const Sample& sample) { return !sample.packet.is_request; });
  } else {
    const Duration silence =
        std::max(kDatagramSilence, 2 * (std::max(last_datagram_time_, silence_start_) - silence_start_));
    const bool is_due = answered_round_count_ != 0 || now >= silence_start_ + silence;
    if (!packet.is_udp || is_health_checked_ || !is_due) return;
  }
  const bool is_known = std::ranges::any_of(
      samples_, [&](const Sample& sample) { return sample.packet.destination == packet.destination; });
  if (!is_known && samples_.size() < kMaxSampleCount) samples_.push_back({now, std::move(packet)});
}

std::vector<SampledPacket> GatewayTrial::handle_acceptance(Instant now, const Alternative& alternative) {
  if (state_ != State::kConnecting || alternative.id != alternative_.id) return {};
  alternative_ = alternative;
  state_ = State::kAwaitingReply;
  deadline_ = now + kRoundTimeout;
  return copies_;
}

std::optional<GatewayTrial::Alternative> GatewayTrial::handle_reply(Instant now, const Ipv6Address& source) {
  if (state_ != State::kAwaitingReply ||
      std::ranges::count(copies_, source, &SampledPacket::destination) == 0)
    return std::nullopt;
  state_ = State::kSampling;
  deadline_ = now;
  return ++answered_round_count_ >= kWinningRoundCount ? std::optional(alternative_) : std::nullopt;
}

GatewayTrial::Verdict GatewayTrial::get_verdict(Instant now) const {
  if ((has_received_ ? first_request_time_ : silence_start_) <= now - kRoundTimeout)
    return Verdict::kUnanswered;
  return has_received_ ? Verdict::kAnswered : Verdict::kUntested;
}

}  // namespace vento
