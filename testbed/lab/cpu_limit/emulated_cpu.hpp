// The clock and the accounts of a CPU that is slower than the host's. No I/O.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace vento::lab {

enum class Activity : std::uint8_t { kCompute, kSend, kNetlink, kDisk, kStolen };

/// The nanoseconds of each Activity in one interval.
using ProfileBin = std::array<std::uint32_t, 5>;

class EmulatedCpu {
 public:
  /// Every sleep ends late. Without this allowance, a saturated daemon would lose that share of its CPU.
  static constexpr double kMaxLagS = 0.02;

  /// Times are in seconds from the start of `bins[0]`. Work after the last bin takes time, but has no
  /// account.
  EmulatedCpu(std::span<ProfileBin> bins, double bin_duration_s)
      : bins_(bins), bin_duration_s_(bin_duration_s) {}

  /// Returns the time at which all work so far is finished.
  [[nodiscard]] double get_finish_time_s() const { return finish_time_s_; }
  /// Appends work that the host finished at `now_s`. If the host was the slower one, later work makes up for
  /// kMaxLagS of that, and the rest is kStolen.
  void add_work(Activity activity, double duration_s, double now_s);
  /// The daemon had no work from `start_s` to `end_s`.
  void add_idle_period(double start_s, double end_s);

 private:
  void advance_time(Activity activity, double end_s);

  std::span<ProfileBin> bins_;
  double bin_duration_s_;
  double finish_time_s_ = 0;
};

}  // namespace vento::lab
