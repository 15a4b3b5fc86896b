// Finds out whether a gateway that answers its client also delivers the client's packets. It does no I/O.
//
// Packets that get no reply may be a one-way flow, or be addressed to a host that is down. The client
// therefore compares: it repeats a few of its own unanswered packets through another gateway, from an address
// that no application uses. That gateway wins if three copies are answered while nothing at all returns
// through the present one. No packet goes to a host that the client's users did not address.
//
//   kSampling --a sample is 1 s old--> kConnecting --acceptance--> kAwaitingReply
//      ^                                    |                            |
//      +--timeout: the next alternative-----+---------reply or timeout---+
#pragma once

#include "address/announcement.hpp"
#include "gateway/sampled_packet.hpp"

namespace vento {

class GatewayTrial {
 public:
  struct Input {
    /// The confirmed gateway, or 0.
    GatewayId gateway = 0;
    /// The other gateways that accept sessions, in the order in which they are tried.
    std::vector<GatewayId> alternatives;
    /// Whether packets have left for the Internet, and returned from it, since the last poll.
    bool has_sent = false;
    bool has_received = false;
    /// The gateway's own health check of this IP version passes.
    bool is_health_checked = false;
  };

  struct Alternative {
    GatewayId id = 0;
    std::uint32_t ipv4_address = 0;
  };

  enum class Verdict : std::uint8_t { kUntested, kAnswered, kUnanswered };

  /// Returns the gateway to which a session request is due.
  std::optional<GatewayId> poll(Instant now, const Input& input);
  /// These two return whether the host must call the functions that follow them.
  [[nodiscard]] bool needs_packets(Instant now) const;
  [[nodiscard]] bool needs_replies() const { return state_ != State::kSampling; }
  void handle_sent_packet(Instant now, SampledPacket packet);
  /// For a packet to the source address of the copies. Returns the gateway that has won, if any.
  std::optional<Alternative> handle_reply(Instant now, const Ipv6Address& source);
  /// Returns the packets to repeat through `alternative`, which has accepted a session request.
  std::vector<SampledPacket> handle_acceptance(Instant now, const Alternative& alternative);

  [[nodiscard]] const Alternative& get_alternative() const { return alternative_; }
  [[nodiscard]] Verdict get_verdict(Instant now) const;

 private:
  enum class State : std::uint8_t { kSampling, kConnecting, kAwaitingReply };

  struct Sample {
    Instant send_time;
    SampledPacket packet;
  };

  void start_round(Instant now, const std::vector<GatewayId>& alternatives);

  State state_ = State::kSampling;
  GatewayId gateway_ = 0;
  bool is_health_checked_ = false;
  /// A packet has returned through `gateway_`.
  bool has_received_ = false;
  /// The times of the first and the last packet, and of the first request, since one last returned.
  Instant silence_start_ = kNever;
  Instant last_send_time_{};
  Instant first_request_time_ = kNever;
  Instant sampling_start_ = kNever;
  /// The packets for the next round, and those of the present one. Each has another destination.
  std::vector<Sample> samples_;
  std::vector<SampledPacket> copies_;
  /// In kSampling the earliest start of a round, and otherwise its timeout.
  Instant deadline_{};
  /// When a datagram that is no request was last repeated.
  Instant last_datagram_time_{};
  Alternative alternative_;
  std::size_t failed_round_count_ = 0;
  /// Consecutive ones, of `alternative_`.
  int answered_round_count_ = 0;
};

}  // namespace vento
