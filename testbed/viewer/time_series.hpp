// Sums per time interval, in bounded memory: the interval doubles whenever the run outgrows the bins.
#pragma once

#include "base/types.hpp"

namespace vento {

class TimeSeries {
 public:
  static constexpr Duration kInitialBinWidth = 200ms;
  static constexpr std::int64_t kMaxBinCount = 512;

  /// Returns the smallest bin width that covers the times from 0 to `end`.
  static Duration get_bin_width(Duration end);

  /// `time` must not be negative.
  void add_sample(Duration time, std::uint64_t value);
  /// Returns the sums from 0 to `end` in bins of get_bin_width(end). No sample may be later than `end`.
  [[nodiscard]] std::vector<std::uint64_t> get_bins(Duration end) const;
  [[nodiscard]] std::uint64_t get_total() const;

 private:
  Duration bin_width_ = kInitialBinWidth;
  std::vector<std::uint64_t> bins_;
};

}  // namespace vento
