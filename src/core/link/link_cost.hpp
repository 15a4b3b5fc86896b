// The routing cost of one adjacency: an estimate of the airtime of a packet, from the rate and the loss.
//
// No input may follow the load, or traffic would oscillate between two paths. The cost therefore uses the
// minimum round trip, and ignores loss while the link has a queue.
#pragma once

#include "link/capacity_estimator.hpp"
#include "link/multicast_meter.hpp"

namespace vento::link_detail {

inline constexpr std::uint32_t kBaseCost = 16;
/// Above the penalties of connectivity identities, so that none retires in favor of a marginal link.
inline constexpr std::uint32_t kMarginalCost = 1U << 18;

class LinkCost {
 public:
  LinkCost(Instant now, const LinkQuality& quality) : quality_(quality), updated_at_(now) {
    cost_ = compute_target_cost();
  }

  /// `rate` is in bytes per second, and positive. The first rate, and the radio's first, apply at once.
  /// The estimate of a radio includes its retries, which multicast loss otherwise stands for.
  void set_rate(std::int64_t rate, bool is_from_radio);
  /// Records that the link is faster than kDefaultCapacity, although its rate is unknown.
  void end_slow_assumption() { may_be_slow_ = false; }
  /// See LinkQuality::record_round_trip for `is_loaded`.
  void record_round_trip(Duration sample, std::int64_t capacity, bool is_loaded);
  void record_inbound(const WindowChange& change);
  void record_outbound(const WindowChange& change);
  void record_hello(std::uint8_t index);
  /// Reads and writes the fields by which both ends share their evidence of multicast loss.
  void read_multicast_fields(const ChannelFields& fields);
  void write_multicast_fields(std::uint8_t next_hello_index, ChannelFields& fields);
  /// Updates is_marginal at once, and otherwise the cost at most once in 5 s.
  /// `routing_time` is when the channel last sent routes. A small change waits until they are stable.
  void update_cost(Instant now, Instant routing_time);

  /// See kCostScale.
  [[nodiscard]] std::uint32_t get_fine_cost() const {
    return is_marginal_ ? kMarginalCost * kCostScale : cost_;
  }
  [[nodiscard]] std::int64_t get_rate() const { return rate_; }
  /// Returns whether most round trips fail, other than in a queue.
  [[nodiscard]] bool is_marginal() const { return is_marginal_; }
  /// See NeighborInfo::is_unproven. It never becomes true again.
  [[nodiscard]] bool is_unproven() const { return is_unproven_; }
  /// Returns whether loss raises the cost and may have ended, so that further probes should verify that.
  [[nodiscard]] bool is_recovering() const;
  /// Returns whether the latest round trip included a queue.
  [[nodiscard]] bool has_queue() const { return has_queue_; }

 private:
  void discard_ended_loss();
  void update_marginal_flag();
  void update_loss_factor();
  void update_delay_cost();
  /// A slow bridge is measured only after its merge. A rise of its cost would then reroute both networks.
  [[nodiscard]] bool is_assumed_slow() const {
    return rate_ == 0 && may_be_slow_ && quality_.get_min_round_trip() >= kMinSlowBridgeRoundTrip;
  }
  [[nodiscard]] std::uint32_t compute_target_cost() const;

  const LinkQuality& quality_;
  LossEstimator inbound_loss_;
  LossEstimator outbound_loss_;
  /// Both at the latest round-trip sample.
  std::pair<LossEstimator, LossEstimator> sampled_losses_{inbound_loss_, outbound_loss_};
  MulticastMeter inbound_multicast_;
  float outbound_multicast_loss_ = 0;
  float loss_factor_ = 1;
  std::uint32_t delay_cost_ = 0;
  std::int64_t rate_ = 0;
  Instant updated_at_;
  int deferred_update_count_ = 0;
  /// A fine cost.
  std::uint32_t cost_ = 0;
  /// Negative before the first.
  int sent_hello_index_ = -1;
  bool may_be_slow_ = true;
  bool is_rate_from_radio_ = false;
  bool is_marginal_ = false;
  bool is_unproven_ = quality_.get_min_round_trip() < kMaxRadioRoundTrip;
  /// The latest round trip included a queue.
  bool has_queue_ = false;
};

}  // namespace vento::link_detail
