// One end of a link: its carrier, transmit queue and impairments.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/random.hpp"
#include "scenario/scenario.hpp"

namespace vento::sim {

class ModelInterface {
 public:
  /// Added to the configured delay of every link.
  static constexpr Duration kBaseLatency = 50us;
  /// The transmit queue of a rate-limited link. Further frames are dropped.
  static constexpr std::size_t kQueueByteCount = 16384;
  /// A reordered or duplicated frame is late by up to this much plus the configured delay.
  static constexpr Duration kMaxReorderDelay = 10ms;

  using ArrivalTimes = boost::container::static_vector<Duration, 2>;

  /// `link` must outlive the interface.
  ModelInterface(const ScenarioLink& link, const Random& random)
      : link_(link),
        has_carrier_(link.up || link.segment != 0),
        is_cut_(!link.up && link.segment != 0),
        random_(random) {}

  /// Returns the least time that a frame takes on `link`.
  static Duration get_latency(const ScenarioLink& link);
  [[nodiscard]] double get_rate_kbit() const { return link_.rate_kbit; }
  [[nodiscard]] bool has_carrier() const { return has_carrier_; }
  [[nodiscard]] bool is_delivering() const { return has_carrier_ && !is_cut_; }
  /// `kind` must be a link operation.
  void apply_operation(OperationKind kind);

  /// Returns the time at which the frame has been serialized, or no value if the queue is full.
  std::optional<Duration> enqueue_frame(Duration now, std::size_t byte_count);
  /// Returns no time for a lost frame and two for a duplicated one.
  ArrivalTimes transmit_frame(Duration now, std::size_t byte_count, bool is_multicast);

 private:
  [[nodiscard]] Duration get_serialization_time(std::size_t byte_count) const;

  const ScenarioLink& link_;
  bool has_carrier_;
  bool is_cut_;
  Duration busy_until_{};
  Random random_;
};

}  // namespace vento::sim
