// Decides when a client leaves a working gateway for a better one, for one IP version. It does no I/O.
//
// The client estimates the time that a megabit takes through each gateway: on the mesh path, from the cost of
// the offer, and on the uplink, from the rate and the load in the gateway's last acceptance. It asks only a
// gateway whose offer promises to be better by a quarter, and decides on that fresh answer. The reviews of
// different clients are spread in time, so each sees the load that the earlier ones have moved.
#pragma once

#include <map>

#include "gateway/session_message.hpp"

namespace vento {

class GatewayReview {
 public:
  struct Input {
    /// The confirmed gateway and the former one, or 0.
    GatewayId gateway = 0;
    GatewayId former_gateway = 0;
    /// Of the accepted offers.
    std::map<GatewayId, std::uint32_t> costs;
    /// Whether packets have left, have returned, or have used the former gateway since the last poll.
    bool has_sent = false;
    bool has_received = false;
    bool has_former_traffic = false;
    std::map<GatewayId, OfferDetails> details;
  };

  struct Candidate {
    /// No value while its offer is absent.
    std::optional<std::uint32_t> cost;
    /// From its last acceptance, at `report_time`. Version 0.3.0 sends none.
    std::optional<GatewayReport> report;
    Instant report_time{};
    /// When its acceptances began to report a drain.
    Instant drain_start = kNever;
    /// From the details of its offer. Without those, the best possible one.
    GatewayReport announced_report;
    /// That acceptance showed a passing health check, or other clients.
    bool has_evidence = false;
    /// Replies have returned through it.
    bool has_delivered = false;
    /// When its offer has lasted long enough for a voluntary change.
    Instant stable_time{};
    /// It gets no client but by a failover before this time. The backoff doubles with each failure.
    Instant backoff_end{};
    Duration failure_backoff{};

    [[nodiscard]] bool is_proven() const { return has_evidence || has_delivered; }
  };

  /// `seed` spreads the reviews.
  explicit GatewayReview(std::uint64_t seed) : seed_(seed) {}

  /// Call whenever the confirmed gateway may have changed. `gateway` may be 0.
  void set_gateway(Instant now, GatewayId gateway) {
    if (gateway != gateway_) record_change(now, gateway);
  }
  /// Returns the gateway to which a session request is due.
  std::optional<GatewayId> poll(Instant now, const Input& input);
  /// Returns true if the client must change to `sender`.
  bool handle_acceptance(Instant now, GatewayId sender, const SessionMessage& acceptance);
  /// Call before the client leaves `id` because nothing returns through it.
  void record_dead_line(Instant now, GatewayId id);

  [[nodiscard]] const std::map<GatewayId, Candidate>& get_candidates() const { return candidates_; }
  /// Returns why the client has its gateway: "nearest", "failover", "dead_line", "better_rate" or "drained".
  [[nodiscard]] std::string_view get_reason() const { return reason_; }
  /// Returns no value without an offer.
  [[nodiscard]] std::optional<std::uint32_t> estimate_rate_kbit(GatewayId id) const;
  /// Returns whether a connection through the former gateway has recently had a packet.
  [[nodiscard]] bool uses_former_gateway(Instant now) const;
  /// Returns whether the former gateway has been draining for so long that its UDP flows must move too.
  [[nodiscard]] bool is_former_drain_overdue(Instant now) const;

 private:
  void update_candidates(Instant now, const Input& input);
  void record_change(Instant now, GatewayId gateway);
  [[nodiscard]] bool is_draining(GatewayId id) const;
  /// Returns the best gateway that is worth a change, or 0.
  [[nodiscard]] GatewayId find_better_gateway(Instant now) const;

  std::uint64_t seed_;
  GatewayId gateway_ = 0;
  GatewayId former_gateway_ = 0;
  std::map<GatewayId, Candidate> candidates_;
  std::string_view reason_;
  /// That of the next change, if this class has caused or recorded it.
  std::string_view next_reason_;
  Instant selection_time_{};
  Instant former_traffic_time_{};
  Instant next_review_{};
  bool has_sent_ = false;
  /// The previous review has found a better gateway.
  bool was_better_ = false;
  /// The gateway whose answer is awaited until `request_deadline_`, or 0.
  GatewayId asked_gateway_ = 0;
  Instant request_deadline_{};
};

}  // namespace vento
