// One end of a link: its carrier, transmit queue and impairments.
#pragma once

#include <boost/container/static_vector.hpp>

#include "sim/model_medium.hpp"

namespace vento::sim {

class ModelInterface {
 public:
  /// Added to the configured delay of every link.
  static constexpr Duration kBaseLatency = 50us;
  /// A reordered or duplicated frame is late by up to this much plus the configured delay.
  static constexpr Duration kMaxReorderDelay = 10ms;

  using ArrivalTimes = boost::container::static_vector<Duration, 2>;

  /// `link` must outlive the interface, as must the medium of its shared `segment`, if it has one.
  ModelInterface(const ScenarioLink& link, const Random& random, ModelMedium* segment = nullptr)
      : link_(link),
        has_carrier_(link.up || link.segment != 0),
        is_cut_(!link.up && link.segment != 0),
        random_(random),
        segment_(segment),
        medium_(link, Random(Random(random).draw_id())) {}

  /// Returns the least time that a frame takes on `link`.
  static Duration get_latency(const ScenarioLink& link);
  [[nodiscard]] double get_rate_kbit() const;
  [[nodiscard]] bool is_shared() const { return segment_ != nullptr; }
  [[nodiscard]] bool has_carrier() const { return has_carrier_; }
  [[nodiscard]] bool is_delivering() const { return has_carrier_ && !is_cut_; }
  /// `kind` must be a link operation.
  void apply_operation(OperationKind kind);

  /// Returns the time at which the frame has been serialized, or no value if the queue is full.
  std::optional<Duration> enqueue_frame(Duration now, std::size_t byte_count);
  /// For a frame that enqueue_frame has accepted. Returns no time if it is lost, and two if it is duplicated.
  ArrivalTimes draw_arrivals(Duration sent_at, bool is_multicast);
  ArrivalTimes transmit_frame(Duration now, std::size_t byte_count, bool is_multicast);

 private:
  const ScenarioLink& link_;
  bool has_carrier_;
  bool is_cut_;
  Random random_;
  ModelMedium* segment_;
  /// Unused on a shared segment.
  ModelMedium medium_;
};

}  // namespace vento::sim
