// Decides whether the link of one adjacency is suspect: probably failed, long before the adjacency ends.
//
//   trusted --a burst of probes without an answer--> late --enough probes and time--> suspect
//
// A link can skip the late state. An answer, which is a new acknowledgment or an echo reply of the neighbor's
// kernel, makes it trusted again.
#pragma once

#include <utility>

#include "link/link_quality.hpp"

namespace vento::link_detail {

/// A link can stall for 200 ms without failing, and a false suspicion can export a group to the whole mesh.
inline constexpr Duration kMinBusySilence = 250ms;
/// The least duration of a repeated suspicion, which limits how often a fading link can change routes.
inline constexpr Duration kMinSuspicionTime = 1s;
/// A suspicion or an interruption within this time after the previous one is a repetition.
inline constexpr Duration kRepetitionWindow = 5s;

/// Returns how many consecutive exchanges fail about once in an hour of rapid probes.
std::uint32_t get_suspicion_probe_count(float round_trip_loss);

/// Why a link is probed, which determines the shortest silence that is suspect.
enum class ProbeReason : std::uint8_t {
  kIdle,
  kTraffic,  ///< User traffic is at risk.
  kHint,     ///< Another node already suspects the neighbor.
};

/// The longest recent sample, which decays.
class PeakDuration {
 public:
  void record_sample(Instant now, Duration sample);
  [[nodiscard]] Duration get_peak(Instant now) const;

 private:
  Instant measured_at_{};
  Duration peak_{};
};

class Suspicion {
 public:
  explicit Suspicion(const LinkQuality& quality) : quality_(quality) {}

  void record_round_trip(Instant now, Duration sample) { round_trips_.record_sample(now, sample); }
  /// Until `end_time`, every silence needs the length that is suspect on an idle link.
  void postpone_suspicion(Instant end_time) { postponement_end_ = end_time; }
  void record_answer(Instant now);
  /// Call after the record_answer of an acknowledgment, which shows that `lost_count` packets were lost. A
  /// stall delays packets, and a cut loses them.
  void classify_silence(Instant now, std::uint64_t lost_count);
  /// Returns whether a cut has made the link late or suspect, and has ended, since the last call.
  bool take_interruption() { return std::exchange(has_interruption_, false); }
  /// Records that the packet sent at `sent_at` has timed out. If `is_daemon_absent`, loss does not explain
  /// that.
  void record_timeout(Instant now, Instant sent_at, ProbeReason reason, bool is_daemon_absent = false);
  /// Records that a burst has timed out too. Call before the record_timeout of its last probe.
  void record_burst_timeout(Instant now);

  /// Returns the round-trip loss, or a cautious value before there is an estimate.
  [[nodiscard]] float get_assumed_loss() const;
  [[nodiscard]] bool is_late() const { return is_late_ && !is_suspect(); }
  [[nodiscard]] bool is_suspect() const { return suspected_at_ != kNever; }

 private:
  const LinkQuality& quality_;
  Instant suspected_at_ = kNever;
  /// The end of the previous suspicion.
  Instant trusted_at_ = Instant::min();
  Instant postponement_end_ = Instant::min();
  /// When the first of the `timeout_count_` packets since the latest answer was sent.
  Instant silent_since_{};
  std::uint32_t timeout_count_ = 0;
  /// Stalls count as round trips, and delay both states. Short cuts delay only the costly suspicion.
  PeakDuration round_trips_;
  PeakDuration suspect_silences_;
  /// The length of a late or suspect silence that has ended and is not classified yet, or 0.
  Duration ended_silence_{};
  bool is_late_ = false;
  bool has_interruption_ = false;
};

}  // namespace vento::link_detail
