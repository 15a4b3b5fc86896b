// A lower bound on the capacity of a link without a configured rate.
//
// The evidence is a *train*: packets sent back to back, whose spacing the receiver measures with kernel
// timestamps, so that neither process's scheduling affects it. Only the bytes beyond a traffic shaper's burst
// count, because a shaper passes a few packets at full speed. When messages use up the budget without forming
// a train, a *trial* makes one from padded packets: first a single one, and a full train if that was fast.
#pragma once

#include <optional>

#include "link/link_timers.hpp"
#include "link/packet.hpp"

namespace vento::link_detail {

/// 256 kbit/s in bytes per second.
inline constexpr std::int64_t kDefaultCapacity = 32'000;
inline constexpr std::int64_t kMaxCapacity = 125'000'000;
/// The least size of a packet that has no room for a further segment.
inline constexpr std::int64_t kMinFullPacketSize = 1150;

/// Returns whether two neighbors of a segment with these minimum round trips probably have similar links.
bool is_similar_round_trip(Duration first, Duration second);
/// Returns whether `train` was more than twice as fast as kDefaultCapacity.
bool is_fast(const TrainReport& train);
/// Returns a lower bound of the rate beyond a shaper's burst, or 0 if `train` is too short for one.
std::int64_t compute_sustained_rate(const TrainReport& train, Duration min_round_trip);

/// The receiver's part.
class TrainMeter {
 public:
  /// With `follows_loss`, packets are missing between this one and the previous one.
  void record_packet(Instant arrived_at, std::size_t size, bool continues_train, bool follows_loss = false);
  /// Returns the longest train that grew since the last call. A long, fast one is returned several times,
  /// because an acknowledgment may be lost.
  TrainReport take_report();

 private:
  Instant previous_arrival_ = kNever;
  TrainReport current_;
  TrainReport longest_;
  TrainReport repeated_;
  int repeat_count_ = 0;
};

/// When the next trial may start. The neighbors of an interface share it, because they may share the medium.
struct TrialSchedule {
  Instant next_trial_at = Instant::min();
  Instant next_short_trial_at = Instant::min();
  Duration backoff{};
  /// The full trials since the last result.
  int broken_trial_count = 0;
  /// The latest capacity of any neighbor, which stands for the unmeasured ones with a short round trip, or
  /// with one close to `round_trip`. 0 before the first result.
  std::int64_t capacity = 0;
  /// The minimum round trip of the neighbor with the latest fast result.
  Duration round_trip{};

  void postpone_trials(Instant now, Duration min_backoff);
};

/// The sender's part.
class CapacityEstimator {
 public:
  explicit CapacityEstimator(TrialSchedule& schedule) : schedule_(schedule) {}

  /// `is_shared` is true if the interface has other neighbors.
  void record_train(Instant now, const TrainReport& train, Duration min_round_trip, bool is_shared = false);
  /// Records the `round_trip` of a packet of `size` bytes. On a link with a long round trip, the time that
  /// large packets take beyond `min_round_trip` limits the capacity inherited from other neighbors.
  void record_packet(std::int64_t size, Duration round_trip, Duration min_round_trip);
  /// Records by how much a round trip exceeded the minimum. A standing queue lowers the estimate.
  void record_excess_delay(Instant now, Duration excess_delay);
  /// Returns how many padded packets to send at once: 0 if the link was tried or found slow recently.
  /// A trial that has no result after `retry_timeout` may be repeated.
  int start_trial(Instant now, Duration retry_timeout);

  /// Like start_trial, but never returns more than 1.
  int start_short_trial(Instant now, Duration retry_timeout);
  /// In bytes per second.
  [[nodiscard]] std::int64_t get_capacity() const {
    return uses_shared_result_ ? std::max(capacity_, std::min(schedule_.capacity, shared_result_limit_))
                               : capacity_;
  }
  /// Returns whether a recent train was undisturbed, so that another would only use up the budget.
  [[nodiscard]] bool is_exact(Instant now) const { return now < exact_until_; }
  /// Returns whether `min_round_trip` is short, and no train has shown the link to be either slow or fast.
  [[nodiscard]] bool may_be_fast(Duration min_round_trip) const;

 private:
  struct PacketSample {
    std::int64_t size = 0;
    Duration round_trip{};

    /// Returns the bytes per second at which `size` takes the excess of `round_trip` over `min_round_trip`.
    [[nodiscard]] std::int64_t compute_rate(Duration min_round_trip) const;
  };

  [[nodiscard]] std::int64_t compute_shared_result_limit(Duration min_round_trip) const;

  TrialSchedule& schedule_;

  std::int64_t capacity_ = kDefaultCapacity;
  std::int64_t shared_result_limit_ = kMaxCapacity;
  /// The large packet with the highest rate. It is kept as a sample, because the minimum round trip can fall.
  PacketSample fastest_packet_;
  /// The large packets whose delay no queue explains.
  int large_packet_count_ = 0;
  /// The excess delay of the latest small packet, if there was one since the last large packet.
  std::optional<Duration> small_packet_delay_;
  Instant queue_seen_at_;
  Instant exact_until_ = Instant::min();
  /// The minimum round trip for whose jitter a fast train has counted as slow, or 0.
  Duration limiting_round_trip_{};
  std::uint32_t queued_sample_count_ = 0;
  bool has_result_ = false;
  /// A train to this neighbor has set `capacity_`.
  bool is_measured_ = false;
  bool uses_shared_result_ = false;
  bool was_last_train_fast_ = false;
};

}  // namespace vento::link_detail
