// Estimates of one adjacency's round-trip time and loss.
//
// Loss is counted from gaps in packet numbers, never from timeouts, so a process that is scheduled late does
// not change it.
#pragma once

#include "link/packet_window.hpp"

namespace vento::link_detail {

inline constexpr Duration kEstimateUpdateInterval = 5s;
/// How long an acknowledgment may wait for a message to share its packet.
inline constexpr Duration kAckDelay = 5ms;

/// The loss ratio of one direction over roughly the latest `history_size` packets.
class LossEstimator {
 public:
  explicit LossEstimator(float history_size = 256) : history_size_(history_size) {}

  void record_change(const WindowChange& change);
  /// Returns `change`, with a single loss in place of a gap that the loss ratio does not explain.
  [[nodiscard]] WindowChange remove_outage(const WindowChange& change) const;
  /// Call once per kEstimateUpdateInterval, so that an idle link forgets too.
  void age_history();
  /// Call once per kEstimateUpdateInterval. Discards the losses, and returns true, if the packets since the
  /// latest one show that the loss has ended.
  bool discard_ended_loss();
  /// The probability that the packets since the latest loss all arrive, at the loss ratio before them.
  [[nodiscard]] float get_run_probability() const { return run_.probability; }
  [[nodiscard]] float get_ratio() const;
  /// The ratio less one packet and one standard deviation.
  [[nodiscard]] float get_ratio_lower_bound() const;
  [[nodiscard]] float get_sample_count() const { return sent_count_; }
  [[nodiscard]] float get_lost_count() const { return lost_count_; }

 private:
  /// The packets since the latest loss.
  struct LossFreeRun {
    float initial_ratio = 0;
    float probability = 1;
    int update_count = 0;
  };

  void scale_history(float factor);

  LossFreeRun run_;
  float history_size_;
  float sent_count_ = 0;
  float lost_count_ = 0;
};

class LinkQuality {
 public:
  LinkQuality(Instant now, Duration handshake_round_trip_time);

  /// `sample` includes the time that either process waited for a CPU. It sets the retransmission timeout.
  void record_response_time(Duration sample);
  /// `sample` is the time on the link alone. With `is_loaded` it may include a standing queue, so the minimum
  /// does not rise.
  void record_round_trip(Instant now, Duration sample, bool is_loaded = false);
  /// The same, for a round trip during which this process was not stalled.
  void record_congestion_sample(Duration sample);
  /// With `follows_silence`, a long gap is an outage.
  void record_inbound(const WindowChange& change, bool follows_silence = false) {
    inbound_loss_.record_change(follows_silence ? inbound_loss_.remove_outage(change) : change);
  }
  void record_outbound(const WindowChange& change, bool follows_silence = false) {
    outbound_loss_.record_change(follows_silence ? outbound_loss_.remove_outage(change) : change);
  }
  void age_estimates(Instant now);

  /// Returns whether get_min_round_trip has had samples from after a mass start, and without load.
  [[nodiscard]] bool has_round_trip_estimate() const { return has_round_trip_estimate_; }
  [[nodiscard]] Duration get_min_round_trip() const { return std::min(current_minimum_, previous_minimum_); }
  [[nodiscard]] Duration get_latest_round_trip() const { return latest_round_trip_; }
  /// Returns by how much both of the latest round trips on the link exceeded 100 ms, which suggests a queue.
  [[nodiscard]] Duration get_congestion_delay() const { return congestion_delay_; }
  /// Returns the part of the congestion delay that this adjacency has not always had.
  [[nodiscard]] Duration get_queueing_delay() const {
    return std::max(congestion_delay_ - min_congestion_delay_, Duration::zero());
  }
  /// Returns by how much a queue may have grown since the latest sample; 0 on a link with a short round trip.
  [[nodiscard]] Duration get_queue_margin() const;
  /// See LinkLayer::get_slow_round_trip.
  [[nodiscard]] Duration get_slow_round_trip() const;
  [[nodiscard]] Duration get_retransmission_timeout() const;
  /// The same for a probe, whose acknowledgment does not wait.
  [[nodiscard]] Duration get_probe_timeout() const;
  /// Returns how long a message may wait on a congested link for others to share its packet.
  [[nodiscard]] Duration get_coalescing_delay() const;
  /// Returns kAckDelay, or more if the neighbor's retransmission timeout allows it.
  [[nodiscard]] Duration get_ack_delay() const;
  /// The probability that a packet or its reply is lost.
  [[nodiscard]] float get_round_trip_loss() const;
  /// Whether enough packets were exchanged to tell a clean link from a lossy one.
  [[nodiscard]] bool has_loss_estimate() const;

 private:
  [[nodiscard]] Duration get_round_trip_margin() const;
  [[nodiscard]] Duration get_congested_ack_delay() const;

  LossEstimator inbound_loss_;
  LossEstimator outbound_loss_;
  Duration smoothed_round_trip_;
  Duration round_trip_deviation_;
  Duration current_minimum_;
  Duration previous_minimum_;
  Duration latest_round_trip_{};
  Duration congestion_delay_{};
  Duration min_congestion_delay_;
  Instant minimum_period_start_;
  Instant aged_at_;
  std::uint32_t period_sample_count_ = 0;
  bool has_round_trip_estimate_ = false;
};

}  // namespace vento::link_detail
