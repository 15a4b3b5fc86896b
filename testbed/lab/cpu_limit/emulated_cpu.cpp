#include "cpu_limit/emulated_cpu.hpp"

#include <algorithm>

namespace vento::lab {

void EmulatedCpu::add_work(Activity activity, double duration_s, double now_s) {
  advance_time(activity, finish_time_s_ + duration_s);
  advance_time(Activity::kStolen, now_s - kMaxLagS);
}

void EmulatedCpu::add_idle_period(double start_s, double end_s) {
  advance_time(Activity::kStolen, start_s);
  finish_time_s_ = std::max(finish_time_s_, end_s);
}

void EmulatedCpu::advance_time(Activity activity, double end_s) {
  auto index = static_cast<std::size_t>(finish_time_s_ / bin_duration_s_);
  for (; index < bins_.size() && finish_time_s_ < end_s; ++index) {
    const double bin_end_s =
        std::clamp(static_cast<double>(index + 1) * bin_duration_s_, finish_time_s_, end_s);
    bins_[index][static_cast<std::size_t>(activity)] +=
        static_cast<std::uint32_t>((bin_end_s - finish_time_s_) * 1e9);
    finish_time_s_ = bin_end_s;
  }
  finish_time_s_ = std::max(finish_time_s_, end_s);
}

}  // namespace vento::lab
