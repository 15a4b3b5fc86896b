#include "viewer/time_series.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace vento {
namespace {

TEST(TimeSeries, MatchesDirectBinningAtEveryRunLength) {
  Random random(1);
  for (Duration end = 10ms; end < 20'000h; end *= 3) {
    const Duration width = TimeSeries::get_bin_width(end);
    std::vector<std::uint64_t> expected_bins(end / width + 1);
    ASSERT_LE(std::ssize(expected_bins), TimeSeries::kMaxBinCount);
    TimeSeries series;
    for (Duration time{}; time <= end; time += random.add_jitter(end / 700)) {
      const std::uint64_t value = random.draw_below(1000);
      series.add_sample(time, value);
      expected_bins[time / width] += value;
    }
    EXPECT_EQ(series.get_bins(end), expected_bins) << "end " << end.count() << " us";
  }
}

}  // namespace
}  // namespace vento
