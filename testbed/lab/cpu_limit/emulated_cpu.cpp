#include "cpu_limit/emulated_cpu.hpp"

#include <algorithm>

namespace vento::lab {

void EmulatedCpu::add_work(Activity activity, double duration_s, double now_s) {
  advance_time(activity, finish_time_s_ + duration_s);
  if (now_s > finish_time_s_) advance_time(Activity::kStolen, now_s);
}

void EmulatedCpu::end_idle_period(double now_s) { finish_time_s_ = std::max(finish_time_s_, now_s); }

void EmulatedCpu::advance_time(Activity activity, double end_s) {
  auto index = static_cast<std::size_t>(finish_time_s_ / bin_duration_s_);
  for (; index < bins_.size() && finish_time_s_ < end_s; ++index) {
    const double bin_end_s =
        std::clamp(static_cast<double>(index + 1) * bin_duration_s_, finish_time_s_, end_s);
    bins_[index][static_cast<std::size_t>(activity)] +=
        static_cast<std::uint32_t>((bin_end_s - finish_time_s_) * 1e9);
    finish_time_s_ = bin_end_s;
  }
  finish_time_s_ = end_s;
}

}  // namespace vento::lab
