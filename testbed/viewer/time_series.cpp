#include "viewer/time_series.hpp"

#include <algorithm>
#include <numeric>

namespace vento {

Duration TimeSeries::get_bin_width(Duration end) {
  Duration width = kInitialBinWidth;
  while (end / width >= kMaxBinCount) width *= 2;
  return width;
}

void TimeSeries::add_sample(Duration time, std::uint64_t value) {
  if (time / bin_width_ >= kMaxBinCount) {
    bins_ = get_bins(time);
    bin_width_ = get_bin_width(time);
  }
  const std::size_t index = time / bin_width_;
  bins_.resize(std::max(bins_.size(), index + 1));
  bins_[index] += value;
}

std::vector<std::uint64_t> TimeSeries::get_bins(Duration end) const {
  const Duration width = get_bin_width(end);
  const std::size_t merged_count = width / bin_width_;
  std::vector<std::uint64_t> bins(end / width + 1);
  for (std::size_t index = 0; index < bins_.size(); ++index) bins[index / merged_count] += bins_[index];
  return bins;
}

std::uint64_t TimeSeries::get_total() const { return std::reduce(bins_.begin(), bins_.end()); }

}  // namespace vento
