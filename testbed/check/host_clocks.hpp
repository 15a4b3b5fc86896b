// Estimates the offsets between the clocks of a run's hosts from the one-way delays of their tunnels.
//
// No frame arrives before it was sent, so the apparent delay from host A to host B is an upper bound on
// offset(B) - offset(A). The shortest paths from and to a reference host thus bound each offset from both
// sides. The midpoints satisfy all of these constraints at once, so they keep causes before their effects.
#pragma once

#include <map>

#include "check/record.hpp"

namespace vento {

class HostClocks {
 public:
  void add_host(HostIndex host) { hosts_.try_emplace(host); }
  void add_tunnel(Duration time, HostIndex receiver, const TunnelEntry& entry);

  /// Returns a bound on the error of corrected times, or no value unless every host's offset was measured.
  std::optional<Duration> estimate_offsets();
  /// Converts a time of `host` to the clock of the host that started first. Needs estimated offsets.
  [[nodiscard]] Duration correct_time(HostIndex host, Duration time) const;
  /// Returns the longest one-way delay of any frame. Needs estimated offsets.
  [[nodiscard]] Duration get_max_delay() const;

 private:
  struct Measurement {
    HostIndex sender;
    HostIndex receiver;
    Duration min_delay;
    Duration max_delay;
  };

  struct Sample {
    Duration time;
    Duration offset;
    Duration error;
  };

  struct Host {
    /// The times of the measurements that the host made.
    std::vector<Duration> times;
    /// In time order.
    std::vector<Sample> samples;
  };

  using Distances = std::map<HostIndex, Duration>;

  /// Returns no distances if the measurements contradict each other.
  [[nodiscard]] Distances find_distances(const std::vector<Measurement>& measurements, HostIndex reference,
                                         bool is_reversed) const;
  static void discard_noisy_samples(std::vector<Sample>& samples);
  static Duration get_error_bound(const Host& host);
  [[nodiscard]] Duration get_offset(HostIndex host, Duration time) const;

  std::map<HostIndex, Host> hosts_;
  /// By the middle of the interval that they cover.
  std::map<Duration, std::vector<Measurement>> intervals_;
  Duration max_initial_offset_{};
};

}  // namespace vento
