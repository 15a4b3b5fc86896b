// Splits the control traffic of a run into cold start, settling and idle time, and records the figures.
#pragma once

#include "sim/mesh.hpp"

namespace vento::sim {

class ControlMeter {
 public:
  /// The idle interval starts this long after the last unsettled step.
  static constexpr Duration kIdleDelay = 10s;

  /// Construct it at time 0.
  explicit ControlMeter(Mesh& mesh);

  /// Accounts for the traffic since the previous call. `was_settled` describes that interval.
  void add_step(bool was_settled);
  void record_metrics() const;

 private:
  [[nodiscard]] std::uint64_t count_live_directions() const;

  Mesh& mesh_;
  std::uint64_t cold_start_packet_count_;
  std::uint64_t previous_packet_count_;
  std::uint64_t settling_packet_count_ = 0;
  Duration last_unsettled_time_;
  Duration idle_start_time_;
  std::uint64_t idle_start_byte_count_ = 0;
};

}  // namespace vento::sim
